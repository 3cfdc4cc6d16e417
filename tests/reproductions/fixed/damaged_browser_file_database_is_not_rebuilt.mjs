/**
 * Steps: a browser device has posted three files, which its relay keeps. While Chromium is closed, one sector of its
 * blobs.sqlite is zeroed: the start of page 5, the root of the table `extents`. PAGE_NUMBER=1 or 3 fails likewise.
 * The app is opened, and opened again. With --control nothing is damaged.
 *
 * Expected: OPS9, FIL1, FIL2, WEB5 and docs/browser.md ("The store is damaged: it is rebuilt ... and peers supply the rest").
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

const [FILE_HEADER_BYTES, PAGE_BYTES, SECTOR_BYTES] = [4096, 16384, 4096];
const PAGE_NUMBER = Number(process.env.PAGE_NUMBER ?? 5);
const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);

async function publishFile(letter) {
  const attachment = await phone.call("POST", "/v1/blobs", letter.repeat(300_000));
  const content = { text: letter, attachments: [attachment] };
  const { entry_id } = await phone.call("POST", "/v1/entries", { purpose: "posts", content });
  return { letter, entryId: entry_id, blobId: attachment.blob_id };
}
const isReadable = async ({ letter, blobId }) =>
  (await phone.call("GET", `/v1/blobs/${blobId}?author=${phone.userId}`)) ===
  letter.repeat(300_000);

const files = [];
for (const letter of "abc") files.push(await publishFile(letter));
const isStored = async () =>
  (await phone.call("GET", "/v1/timeline")).entries.every((entry) => entry.stored_elsewhere);
await waitUntil(isStored, "the relay keeps the files");
await phone.stop();

for (const name of IS_CONTROL ? [] : readdirSync(phone.profileDirectory, { recursive: true })) {
  const path = join(phone.profileDirectory, name);
  const bytes = lstatSync(path).isFile() ? readFileSync(path) : Buffer.alloc(0);
  if (!bytes.subarray(0, 64).includes("blobs.sqlite\0")) continue;
  const offset = FILE_HEADER_BYTES + (PAGE_NUMBER - 1) * PAGE_BYTES;
  console.log(`zeroing ${SECTOR_BYTES} bytes at offset ${offset} of ${bytes.length}`);
  writeFileSync(path, bytes.fill(0, offset, offset + SECTOR_BYTES));
}
await phone.start();
const checks = {
  "saves a post": () => phone.publish("text"),
  "reads its three files": async () => (await Promise.all(files.map(isReadable))).every(Boolean),
  "saves a new file": async () => isReadable(await publishFile("d")),
  "sends a post": async () => (await relay.listTexts()).includes("text"),
};
async function runChecks() {
  let failureCount = 0;
  for (const [description, check] of Object.entries(checks)) {
    const isCorrect = await pollUntil(() => sleep(500).then(check), 12);
    console.log(`${description}: ${isCorrect}`);
    failureCount += !isCorrect;
  }
  return failureCount;
}
await runChecks();
await phone.stop();
await phone.start();
console.log("after another restart");
const failureCount = await runChecks();
console.log([...new Set(phone.consoleLines.map((line) => line.slice(0, 130)))].join("\n"));
await reportFailures("failed checks", failureCount);
