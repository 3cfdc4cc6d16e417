/**
 * Steps: a browser device with persistent storage has sent a file of 60 MB to a group, and its disk has 25 MB free. The
 * user deletes that message and restarts the browser. With --control the message is not deleted. The script needs
 * permission to create a mount namespace.
 *
 * Expected: FIL3, STO7, DUR7 and B4. The file is deleted, free space does not fall, and posts are saved and received.
 * Got: the deletion takes all 25 MB and fails, and every start repeats it. The file stays, the disk has 0 free bytes,
 * and posts and uploads get status 507.
 * Cause: crates/shardfeed-store/src/blobs/database_storage.rs, remove_file (by reading). It deletes a file in one
 * transaction with secure_delete in WAL mode, so the WAL needs as much free space as the file has. After the failure
 * flush_commits is skipped, so the WAL keeps that space.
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
const uploadLargeFile = async (path) =>
  (await fetch(path, { method: "POST", body: new Blob([new Uint8Array(60e6).fill(65)]) })).json();
const largeFile = await phone.page.evaluate(uploadLargeFile, `/v1/blobs?group_id=${group_id}`);
const message = await phone.call("POST", "/v1/entries", {
  group_id,
  content: { attachments: [largeFile] },
});
writeFileSync(join(diskDirectory, "other data"), Buffer.alloc(getFreeBytes() - 25e6));
const initialFreeBytes = getFreeBytes();
console.log(`free bytes before the deletion: ${initialFreeBytes}`);

if (!driver.IS_CONTROL) await phone.call("DELETE", `/v1/entries/${message.entry_id}`);
await driver.sleep(5000);
console.log(`free bytes before the restart: ${getFreeBytes()}`);
await phone.stop();
await phone.start();
await driver.sleep(5000);

await author.publish("x".repeat(100_000));
const checks = {
  "the device has its account": async () => (await phone.getStatus()).user_id === phone.userId,
  "half of the earlier free space remains": () => getFreeBytes() > initialFreeBytes / 2,
  "a deleted message's file is deleted": async () =>
    driver.IS_CONTROL || (await phone.call("GET", "/v1/storage")).used_bytes < largeFile.size,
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
