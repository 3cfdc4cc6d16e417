/**
 * Steps: a browser device posts on a disk with a few free blocks until a post gets status 507. Its tab is closed, space
 * is freed, and the app is opened again. This is repeated up to 40 times with other numbers of free blocks. With
 * --control, space is freed and another post is saved before the tab closes. The script needs permission to create a
 * mount namespace.
 *
 * Expected: DUR2 and STO7. A post that was refused with "nothing was saved" never appears.
 * Got: in about 1 of 10 rounds the refused post is in the log after the start.
 * Cause (by reading): Store::open_hosted in crates/shardfeed-store/src/hosted.rs uses the sahpool VFS, which does not
 * report SQLITE_IOCAP_POWERSAFE_OVERWRITE. SQLite therefore pads each commit with copies of its last WAL frame. If only
 * the padding does not fit, COMMIT fails although the WAL holds the whole transaction, and the next open recovers it.
 */

import { rmSync, statSync, truncateSync, writeFileSync } from "node:fs";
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

const BLOCK_BYTES = 4096;
const diskDirectory = mountSmallDisk(100);
const otherDataPath = join(diskDirectory, "other data");
const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl, join(diskDirectory, "profile"));
await phone.publish("first post");
await sleep(1000);
await relay.stop();

function fillDisk(freeBlockCount) {
  try {
    for (;;) writeFileSync(otherDataPath, Buffer.alloc(1 << 20), { flag: "a" });
  } catch (error) {
    if (error.code !== "ENOSPC") throw error;
  }
  truncateSync(otherDataPath, statSync(otherDataPath).size - freeBlockCount * BLOCK_BYTES);
}

/** Returns the text of the first post that gets status 507, or null if 200 posts are saved. */
async function postUntilRefused(round) {
  for (let index = 0; index < 200; index++) {
    const text = `post ${index} of round ${round}`;
    const { status } = await phone.sendRequest("POST", "/v1/entries", {
      purpose: "posts",
      content: { text },
    });
    if (status === 507) return text;
  }
  return null;
}

let appearedText = null;
for (let round = 0; round < 40 && !appearedText; round++) {
  await sleep(1200);
  fillDisk(4 + (round % 14));
  const refusedText = await postUntilRefused(round);
  await sleep(700);
  if (IS_CONTROL) {
    rmSync(otherDataPath);
    await waitUntil(() => phone.publish(`saved in round ${round}`), "a post is saved");
  }
  await phone.page.goto("about:blank");
  rmSync(otherDataPath, { force: true });
  await phone.loadApp();
  if ((await phone.listTexts()).includes(refusedText)) appearedText = refusedText;
}
if (appearedText) {
  await relay.start();
  const isReplicated = await pollUntil(
    async () => (await relay.listTexts()).includes(appearedText),
    30,
  );
  console.log(
    `${JSON.stringify(appearedText)} got status 507 and is in the log; on the relay: ${isReplicated}`,
  );
}
await reportFailures("refused posts that appeared", Number(appearedText !== null));
