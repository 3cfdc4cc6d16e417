/**
 * Steps: a browser device writes two posts, which its relay stores. While Chromium is closed, the WAL of its store loses
 * the commit of the second post and all later ones, but for one invalid commit. The app is opened offline, the user writes
 * two posts, and the relay returns. After another start and its sync the user writes one more. With --control the WAL stays intact.
 *
 * Expected: B1 and DUR3. The relay lists all five posts, and the three new ones share one new log.
 */

import { lstatSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

/** The headers of a pool file and of a WAL. */
const FIRST_FRAME_OFFSET = 4096 + 32;
const FRAME_HEADER_BYTES = 24;

/** Flips a bit of text in a WAL, and returns the bytes up to the end of that commit. */
function damageCommit(bytes, text) {
  const frameBytes = FRAME_HEADER_BYTES + bytes.readUInt32BE(4096 + 8);
  const textOffset = bytes.indexOf(text);
  bytes[textOffset] ^= 1;
  let offset = textOffset - ((textOffset - FIRST_FRAME_OFFSET) % frameBytes);
  while (bytes.readUInt32BE(offset + 4) === 0) offset += frameBytes;
  return bytes.subarray(0, offset + frameBytes);
}

const relay = await driver.Node.createRelay("relay");
const phone = await driver.Browser.create("phone", relay.appUrl);
const texts = ["first post.", "second post.", "third post.", "fourth post.", "fifth post."];
for (const text of texts.slice(0, 2)) await phone.publishUncompressed(text);
await driver.waitUntil(async () => (await relay.listTexts()).length === 2, "the relay has 2 posts");
await phone.stop();
await relay.stop();

let isDamaged = false;
for (const name of readdirSync(phone.profileDirectory, { recursive: true })) {
  const path = join(phone.profileDirectory, name);
  const bytes = lstatSync(path).isFile() ? readFileSync(path) : Buffer.alloc(0);
  if (!bytes.subarray(0, 64).includes("store.sqlite-wal\0") || !bytes.includes(texts[1])) continue;
  if (!driver.IS_CONTROL) writeFileSync(path, damageCommit(bytes, texts[1]));
  isDamaged = true;
}
if (!isDamaged) throw new Error("the WAL does not hold the second post");

await phone.start();
const third = await phone.publish(texts[2]);
const fourth = await phone.publish(texts[3]);
await phone.stop();
await relay.start();
await phone.start();
await driver.pollUntil(async () => (await relay.listTexts()).length === 4, 60);
const isSynced = async () =>
  (await phone.call("GET", "/v1/peers")).peers.some((peer) => peer.synced);
await driver.waitUntil(isSynced, "the device syncs");
const fifth = await phone.publish(texts[4]);

const countMissing = async () =>
  2 * texts.length - (await phone.listTexts()).length - (await relay.listTexts()).length;
await driver.pollUntil(async () => (await countMissing()) === 0, 60);
console.log(`forks on the relay: ${(await relay.call("GET", "/v1/forks")).forks.length}`);
const extraLogCount = Number(
  !third.log_id || [fourth, fifth].some((post) => post.log_id !== third.log_id),
);
await driver.reportFailures("missing posts and extra logs", (await countMissing()) + extraLogCount);
