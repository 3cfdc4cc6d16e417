/**
 * Steps: an offline browser device excludes a member, which starts an epoch, and writes a message. Its key copy is updated,
 * and it writes three posts. Chromium is killed, and in the middle of the store's WAL the header of each frame with the group's
 * record is zeroed. The app is opened, and the relay returns. With --control nothing is zeroed.
 *
 * Expected (OPS9, DUR3; docs/browser.md: "Keys and settings have a second copy"): the device and the other member read the message.
 * Got: nobody can ever read it. The rebuild takes the group's record from before the exclusion, and overwrites the copy.
 * Cause: the key copy of a hosted store has no WAL mark, so an earlier version of a lost page overrides it.
 */

import { randomBytes } from "node:crypto";
import { lstatSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

/** The header of a file in the pool, and that of the WAL. */
const HEADER_BYTES = 4096 + 32;
const FRAME_HEADER_BYTES = 24;
const FRAME_BYTES = FRAME_HEADER_BYTES + 2048;
const KEY_COPY_DELAY_MS = 15_000;

const relay = await driver.Node.createRelay("relay");
const member = await driver.Node.create("member", ["--peer", relay.address]);
const excluded = await driver.Node.create("excluded", ["--peer", relay.address]);
const phone = await driver.Browser.create("phone", relay.appUrl);
// With these, the keys and settings take several pages.
for (let index = 0; index < 12; index++) await phone.call("POST", "/v1/groups", { name: "other" });
for (let index = 0; index < 40; index++)
  await phone.call("PUT", `/v1/follows/${randomBytes(32).toString("hex")}`, {});
const { group_id } = await phone.call("POST", "/v1/groups", { name: "group" });
const hasText = async (node, text) => (await node.listTexts(`group_id=${group_id}`)).includes(text);
await phone.publish("first", { group_id });
for (const node of [member, excluded]) {
  const invitation = await phone.call("POST", `/v1/groups/${group_id}/members`, {
    user_id: node.userId,
  });
  await node.call("POST", "/v1/groups/join", { invite_code: invitation.invite_code });
  await driver.waitUntil(() => hasText(node, "first"), `${node.name} reads the first message`);
}
await relay.stop();
await excluded.stop();
// A deletion truncates the WAL, so no checkpoint is due during the following commits.
await phone.call("DELETE", `/v1/entries/${(await phone.publish("deleted")).entry_id}`);
await driver.sleep(KEY_COPY_DELAY_MS);
await phone.call("DELETE", `/v1/groups/${group_id}/members/${excluded.userId}`);
await phone.publish("second", { group_id });
await driver.sleep(KEY_COPY_DELAY_MS);
for (let index = 0; index < 3; index++) await phone.publish(`post ${index}`);
await phone.kill();

const walPath = readdirSync(phone.profileDirectory, { recursive: true })
  .map((name) => join(phone.profileDirectory, name))
  .filter((path) => lstatSync(path).isFile())
  .find((path) => readFileSync(path).subarray(0, 64).includes("store.sqlite-wal\0"));
const wal = readFileSync(walPath);
const recordKey = Buffer.concat([Buffer.from("groups/v1"), Buffer.from(group_id, "hex")]);
let damagedCount = 0;
for (let offset = HEADER_BYTES; offset < wal.length; offset += FRAME_BYTES) {
  if (!wal.subarray(offset, offset + FRAME_BYTES).includes(recordKey)) continue;
  if (!driver.IS_CONTROL) wal.fill(0, offset, offset + FRAME_HEADER_BYTES);
  damagedCount++;
}
if (damagedCount === 0) throw new Error("the WAL does not hold the group's record");
console.log(`${damagedCount} frames of a WAL of ${wal.length} bytes have the group's record`);
writeFileSync(walPath, wal);

await phone.start();
await phone.getStatus();
await relay.start();
await phone.loadApp();
const results = await Promise.all(
  [phone, member].map((node) => driver.pollUntil(() => hasText(node, "second"), 60)),
);
await driver.reportFailures(
  "devices that cannot read the message",
  results.filter((isRead) => !isRead).length,
);
