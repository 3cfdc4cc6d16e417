/**
 * Steps: while its relay is down, a browser device posts two files. Other data then fills the disk, and the app is
 * opened again. The other data is removed, the relay returns, and the user deletes the second post. With --control the
 * disk never fills. The script needs permission to create a mount namespace.
 *
 * Expected: STO7, FIL1, FIL2, FIL3. The first file is readable on the full disk and afterwards, and reaches a follower.
 * The second file is deleted with its post.
 * Got: the device answers 404 for its own file and serves it to nobody, also once there is space, until the app is
 * opened once more. The deleted post's file is never deleted, and is readable again after that start.
 * Cause: crates/shardfeed-store/src/blobs/database_storage.rs, SCHEMA (by reading): `PRAGMA auto_vacuum = FULL` writes
 * at every open, so the open fails on a full disk. BlobStore::load_index in blobs/mod.rs logs "cannot list files" and
 * keeps the empty index in its OnceLock. App::delete_released_files then discards the release as done.
 */

import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  Browser,
  IS_CONTROL,
  mountSmallDisk,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const diskDirectory = mountSmallDisk(200);
const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl, join(diskDirectory, "profile"));
const follower = await Node.create("follower", ["--peer", relay.address]);
await follower.call("PUT", `/v1/follows/${phone.userId}`, {});
await relay.stop();

async function publishFile(character) {
  const attachment = await phone.call("POST", "/v1/blobs", character.repeat(100_000));
  const entry = await phone.call("POST", "/v1/entries", {
    purpose: "posts",
    content: { attachments: [attachment] },
  });
  return {
    entryId: entry.entry_id,
    path: `/v1/blobs/${attachment.blob_id}?author=${phone.userId}`,
  };
}

const [keptFile, deletedFile] = [await publishFile("a"), await publishFile("b")];
const isReadable = async (node, file) => (await node.sendRequest("GET", file.path)).status === 200;
const otherDataPath = join(diskDirectory, "other data");

/** Takes the remaining space, including any that the browser has freed since the last call. */
function fillDisk() {
  try {
    while (!IS_CONTROL) writeFileSync(otherDataPath, Buffer.alloc(1 << 20), { flag: "a" });
  } catch (error) {
    if (error.code !== "ENOSPC") throw error;
  }
}

fillDisk();
const fillTimer = setInterval(fillDisk, 5);
await phone.loadApp();
await sleep(5000);
const results = { "readable on the full disk": await isReadable(phone, keptFile) };
clearInterval(fillTimer);
rmSync(otherDataPath, { force: true });
await relay.start();
await waitUntil(
  () => phone.call("DELETE", `/v1/entries/${deletedFile.entryId}`),
  "the post is deleted",
);
await waitUntil(() => phone.isSynced(), "the device syncs");
results["readable once there is space"] = await isReadable(phone, keptFile);
results["readable by the follower"] = await pollUntil(() => isReadable(follower, keptFile), 60);
await sleep(3000);
await relay.stop();
await phone.loadApp();
await sleep(3000);
results["the deleted post's file is deleted"] = !(await isReadable(phone, deletedFile));

console.log(results, [
  ...new Set(phone.consoleLines.filter((line) => line.startsWith("message="))),
]);
await reportFailures(
  "failed checks",
  Object.values(results).filter((isCorrect) => !isCorrect).length,
);
