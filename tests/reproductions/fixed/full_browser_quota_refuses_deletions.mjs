/**
 * Steps: a browser device in Firefox with an origin quota of 50 MiB has posted a file of 10 MB. It posts further files and
 * texts until even a short one gets status 507. The user then deletes the post with the large file, which is the only
 * way in the app to delete a file, and tries again after a reload. With --control the quota is not filled.
 *
 * Expected: docs/browser.md ("The disk is full: ... A reserve of 4 MiB lets files be deleted"), FIL3 and STO7. The
 * deletion succeeds and frees the file, and a post is saved.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
// An origin gets a fifth of this limit, which is in KiB.
const phone = await driver.createFirefoxDevice(relay.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.quotaManager.temporaryStorage.fixedLimit": 250 * 1024,
  "dom.storageManager.prompt.testing.allow": false,
});
await relay.stop();

async function uploadInPage(size) {
  const body = new Blob([crypto.randomUUID().padStart(99, "A"), new Uint8Array(size).fill(65)]);
  const response = await fetch("/v1/blobs", { method: "POST", body });
  return response.ok ? response.json() : null;
}
/** Returns the published entry, or null if a write was refused. */
async function publishFile(size) {
  const attachment = await phone.page.evaluate(uploadInPage, size);
  const body = { purpose: "posts", content: { text: "file", attachments: [attachment] } };
  return attachment && phone.call("POST", "/v1/entries", body).catch(() => null);
}
const publishText = (length) => phone.publish("x".repeat(length)).then(Boolean, () => false);

const { entry_id } = await publishFile(10e6);
if (!driver.IS_CONTROL) {
  while (await publishFile(2e6));
  // A refused commit starts a checkpoint, which can free some space again.
  for (const length of [100_000, 100_000, 100_000, 5000, 5000, 10, 10]) {
    while (await publishText(length));
    await driver.sleep(1000);
  }
}
const statuses = [];
for (let attempt = 0; attempt < 4 && !statuses.includes(200); attempt++) {
  if (attempt === 2) await phone.loadApp();
  statuses.push((await phone.sendRequest("DELETE", `/v1/entries/${entry_id}`)).status);
  await driver.sleep(3000);
}
const isSaved = await publishText(50_000);
console.log(`deletion statuses: ${statuses}; a post is saved: ${isSaved}`);
await phone.stop();
await driver.reportFailures("failed checks", Number(!statuses.includes(200)) + Number(!isSaved));
