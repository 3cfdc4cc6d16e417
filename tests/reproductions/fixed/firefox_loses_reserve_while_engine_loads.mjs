/**
 * Steps: a browser device in Firefox has a post on a full disk. The user opens the app. Another program takes all free
 * space whenever the engine loads. The script needs permission to create a mount namespace.
 *
 * Expected: STO7. The app lists the post.
 * Got: every start fails with "acquire sync access handle", and the failures use up the reserve.
 * Cause: the page freed space only when it stopped a worker, and the next one loads the engine before it opens a file.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(250);
const relay = await driver.Node.createRelay("relay");
let isDiskFull = false;
let fillCount = 0;
const proxy = await driver.startFileProxy(relay, async ({ url }) => {
  if (!isDiskFull || url !== "/host/engine.js") return;
  await driver.keepDiskFull(diskDirectory, 1);
  fillCount++;
});
const phone = await driver.createFirefoxDevice(proxy.appUrl, join(diskDirectory, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
});
await phone.publish("saved");
await driver.sleep(3000);
await phone.page.goto("about:blank");
await driver.keepDiskFull(diskDirectory, 12);
isDiskFull = true;
await phone.loadApp();
await driver.waitUntil(() => fillCount > 0, "the worker requests the engine");
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  40,
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!isListed));
