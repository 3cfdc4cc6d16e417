/**
 * Steps: a browser device with persistent storage has its profile on a disk with 100 MB free. Its user has sent a
 * small file to a group, and then tries to post a file of 130 MB. The app refuses it with "The disk is full". The user
 * removes the file from the draft and restarts the browser. With --control the large file is never chosen. The script
 * needs permission to create a mount namespace.
 *
 * Expected: STO7 and DUR2. A refused write saves nothing, so the disk has its earlier free space, the small file is
 * readable, and posts are saved and received.
 * Got: the refused upload keeps the disk at 0 free bytes after the restart. Posts and uploads get status 507.
 * GET /v1/storage omits the 80 MB remainder, and no call deletes it. With WITHOUT_PERSISTENT_STORAGE=1, Chromium
 * evicts the whole origin at the next load, which erases the account.
 * Cause: crates/shardfeed-store/src/blobs/database_storage.rs, remove_file (by reading). It deletes a file in one
 * transaction with secure_delete in WAL mode, which needs as much free space as the file has. BlobUpload::drop and
 * BlobStore::load_index discard the error, and the WAL of the failed deletion takes what space was left.
 */

import { statfsSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(600);
const getFreeBytes = () => statfsSync(diskDirectory).bavail * statfsSync(diskDirectory).bsize;
const relay = await driver.Node.createRelay("relay");
const author = await driver.Node.create("author", ["--peer", relay.address]);
const phone = await driver.Browser.create("phone", relay.appUrl, join(diskDirectory, "profile"));
console.log(
  `persistent storage: ${await phone.page.evaluate(() => navigator.storage.persisted())}`,
);
await phone.call("PUT", `/v1/follows/${author.userId}`, {});
const { group_id } = await phone.call("POST", "/v1/groups", { name: "notes" });
const attachment = await phone.call("POST", `/v1/blobs?group_id=${group_id}`, "x".repeat(100_000));
await phone.call("POST", "/v1/entries", {
  group_id,
  content: { text: "list", attachments: [attachment] },
});
writeFileSync(join(diskDirectory, "other data"), Buffer.alloc(getFreeBytes() - 100e6));
const initialFreeBytes = getFreeBytes();
console.log(`free bytes before the upload: ${initialFreeBytes}`);

if (!driver.IS_CONTROL) {
  console.log(
    `error: ${await driver.sendDraft(phone.page, "video", driver.createRandomFile("video.bin", 130e6))}`,
  );
  await phone.page.locator(".composer .chosen button").dispatchEvent("click");
}
await driver.sleep(5000);
console.log(`free bytes before the restart: ${getFreeBytes()}`);
await phone.stop();
await phone.start();
await driver.sleep(5000);

await author.publish("x".repeat(100_000));
const checks = {
  "the device has its account": async () => (await phone.getStatus()).user_id === phone.userId,
  "half of the space is free again": () => getFreeBytes() > initialFreeBytes / 2,
  "the small file is readable": () => phone.call("GET", `/v1/blobs/${attachment.blob_id}`),
  "a file of 2 MB is saved": () => phone.call("POST", "/v1/blobs", "y".repeat(2_000_000)),
  "50 short posts are saved": async () => {
    for (let index = 0; index < 50; index++) await phone.publish(`post ${index}`);
    return true;
  },
  "a followed user's post arrives": () =>
    driver.pollUntil(async () => (await phone.listTexts(`author=${author.userId}`)).length > 0, 60),
};
const results = [];
for (const [description, check] of Object.entries(checks)) {
  const result = await driver.applyTimeout(
    (async () => check())().catch(() => false),
    65,
  );
  results.push([description, Boolean(result)]);
}
for (const [description, isCorrect] of results) console.log(`${description}: ${isCorrect}`);
const storage = await driver.applyTimeout(
  phone.call("GET", "/v1/storage").catch(() => null),
  5,
);
console.log(`free bytes: ${getFreeBytes()}; used_bytes: ${storage?.used_bytes}`);
console.log(
  `notices: ${JSON.stringify(await phone.page.locator("header .notice, .host-notice").allInnerTexts())}`,
);
await driver.reportFailures("failed checks", results.filter(([, isCorrect]) => !isCorrect).length);
