/**
 * Steps: a browser device shares a group with a connected member. While Chromium is closed, one bit changes in each of the
 * two occurrences of the group's name in the database file. The app is opened again. --control changes no bit.
 *
 * Expected (OPS9, WEB5, DUR4, STO8; docs/browser.md: "peers supply the rest"): within 65 s the device lists the group's
 * message again, and calls that do not concern the group work.
 * Got: the group stays missing, and /v1/timeline, /v1/search and the unfiltered /v1/entries fail too. The console repeats
 * "cannot prepare a commit". 2 of 2 runs. At fc745e9 the damaged device accepts no post, so the script times out.
 * Cause (by reading): Store::rebuild_hosted in crates/shardfeed-store/src/recovery/rebuild.rs has no key copy, so it drops
 * the damaged group record but salvages the group's entries. Nothing restores the record, and each read of one of those
 * entries fails with not_found.
 */

import { lstatSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const GROUP_NAME = "tea growers";
const relay = await Node.createRelay("relay");
const member = await Node.create("member", ["--peer", relay.address]);
const phone = await Browser.create("phone", relay.appUrl);
const { group_id } = await phone.call("POST", "/v1/groups", { name: GROUP_NAME });
const query = `group_id=${group_id}`;
await phone.publish("message", { group_id });
if (!process.argv.includes("--one-member")) {
  const { invite_code } = await phone.call("POST", `/v1/groups/${group_id}/members`, {
    user_id: member.userId,
  });
  await member.call("POST", "/v1/groups/join", { invite_code });
  await waitUntil(
    async () => (await member.listTexts(query)).includes("message"),
    "the member has the message",
  );
}
await phone.call("PUT", `/v1/follows/${member.userId}`, {});
await sleep(15_000);
// A deletion truncates the WAL, so only the database file has the group's record.
await phone.call("DELETE", `/v1/entries/${(await phone.publish("deleted")).entry_id}`);
await sleep(5000);
await phone.stop();

for (const name of IS_CONTROL ? [] : readdirSync(phone.profileDirectory, { recursive: true })) {
  const path = join(phone.profileDirectory, name);
  const bytes = lstatSync(path).isFile() ? readFileSync(path) : Buffer.alloc(0);
  if (!bytes.includes("store.sqlite\0") || !bytes.includes(GROUP_NAME)) continue;
  for (let index = bytes.indexOf(GROUP_NAME); index >= 0; index = bytes.indexOf(GROUP_NAME)) {
    console.log(`changing offset ${index} of ${name}`);
    bytes[index] ^= 1;
  }
  writeFileSync(path, bytes);
}
await phone.start();
await waitUntil(() => phone.publish("outgoing"), "the device accepts a post");
await member.publish("incoming");
const checks = {
  "lists its group message": async () => (await phone.listTexts(query)).includes("message"),
  "sends a post": async () => (await relay.listTexts()).includes("outgoing"),
  "receives a post": async () => (await phone.listTexts()).includes("incoming"),
  "lists all entries": () => phone.call("GET", "/v1/entries?order=arrival"),
  "finds a post": async () => (await phone.call("GET", "/v1/search?q=outgoing")).entries.length > 0,
  "lists its timeline": () => phone.call("GET", "/v1/timeline"),
  "is synced": () => phone.isSynced(),
};
const results = await Promise.all(Object.values(checks).map((check) => pollUntil(check, 65)));
for (const [index, name] of Object.keys(checks).entries())
  console.log(`${name}: ${results[index]}`);
console.log(phone.consoleLines.length, [
  ...new Set(phone.consoleLines.map((line) => line.slice(0, 110))),
]);
await reportFailures("failed checks after the rebuild", results.filter((result) => !result).length);
