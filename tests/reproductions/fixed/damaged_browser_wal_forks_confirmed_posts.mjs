/**
 * Steps: a browser device writes ten posts, which its relay stores. While Chromium is closed, one bit changes in the WAL
 * of its store, in the text of the third post. The app is opened offline, the user writes a post, and the relay returns.
 * With --control no bit changes.
 *
 * Expected: B1, OPS9 and docs/browser.md ("The store is damaged: it is rebuilt ... peers supply the rest"), as on a native
 * node since the fix of damaged_wal_forks_confirmed_posts. The device and the relay list all eleven posts.
 */

import { lstatSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  waitUntil,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
const texts = Array.from({ length: 10 }, (_, index) => `confirmed post ${index + 1}.`);
for (const text of texts) await phone.publishUncompressed(text);
const isStored = async () =>
  (await phone.call("GET", "/v1/timeline")).entries.every((entry) => entry.stored_elsewhere);
await waitUntil(isStored, "the relay stores the posts");
await phone.stop();
await relay.stop();

let isDamaged = false;
for (const name of IS_CONTROL ? [] : readdirSync(phone.profileDirectory, { recursive: true })) {
  const path = join(phone.profileDirectory, name);
  const bytes = lstatSync(path).isFile() ? readFileSync(path) : Buffer.alloc(0);
  if (!bytes.subarray(0, 64).includes("store.sqlite-wal\0") || !bytes.includes(texts[2])) continue;
  bytes[bytes.indexOf(texts[2])] ^= 1;
  writeFileSync(path, bytes);
  isDamaged = true;
}
if (!IS_CONTROL && !isDamaged) throw new Error("the WAL does not hold the third post");
await phone.start();
texts.push("new post");
await phone.publish(texts.at(-1));
await relay.start();

async function countMissing(node) {
  const listedTexts = await node.listTexts();
  return texts.filter((text) => !listedTexts.includes(text)).length;
}
const countAllMissing = async () => (await countMissing(phone)) + (await countMissing(relay));
await pollUntil(async () => (await countAllMissing()) === 0, 60);
console.log(`forks on the relay: ${(await relay.call("GET", "/v1/forks")).forks.length}`);
console.log(
  `missing on the device: ${await countMissing(phone)}, on the relay: ${await countMissing(relay)}`,
);
await reportFailures("missing posts", await countAllMissing());
