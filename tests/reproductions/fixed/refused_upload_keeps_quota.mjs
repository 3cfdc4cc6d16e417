/**
 * Steps: a browser device with a storage quota of 100 MB uploads 12 MB, and then 230 MB, which it refuses.
 *
 * Expected: the refused upload takes none of the quota, so 300 posts of 3 kB are saved.
 */

import { Browser, Node, reportFailures, sleep } from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const phone = await Browser.create("phone", relay.appUrl);
await phone.setQuota(100e6);
await phone.loadApp();
const uploadFile = async (size) =>
  (await fetch("/v1/blobs", { method: "POST", body: new Blob([new Uint8Array(size).fill(65)]) }))
    .status;
for (const [size, expectedStatus] of [
  [12e6, 200],
  [230e6, 507],
]) {
  const status = await phone.page.evaluate(uploadFile, size);
  if (status !== expectedStatus)
    throw new Error(`the upload of ${size} bytes got status ${status}`);
}
await sleep(5000);
await phone.getStatus();
let refusedCount = 0;
for (let index = 0; index < 300; index++) {
  await phone.publish("x".repeat(3000)).catch(() => refusedCount++);
}
await reportFailures("refused posts", refusedCount);
