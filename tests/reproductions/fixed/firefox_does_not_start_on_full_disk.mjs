/**
 * Steps: a browser device in Firefox with persistent storage has a post. Other data fills its disk, and the user opens
 * the app again. With --control 20 MB stay free. The script needs permission to create a mount namespace.
 *
 * Expected: STO7 ("reads and starts work") and docs/browser.md ("The disk is full: writes are refused, and files stay
 * readable"), as in Chromium. The app opens and lists the post.
 * Got: the node fails with "acquire sync access handle: UnknownError" at each attempt. After 40 s the page still says
 * "Downloading Shardfeed" and does not name the full disk. Nothing is lost: the app opens once there is room.
 * Cause: Firefox refuses createSyncAccessHandle on a full disk. open_store in crates/shardfeed-web/src/store_files.rs
 * needs such handles even to read, and handleFailure in static/boot.js neither frees the reserve nor names the cause.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(250);
const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(diskDirectory, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
  ...(process.env.WITH_LARGE_QUOTA && { "dom.quotaManager.temporaryStorage.fixedLimit": 10 << 20 }),
});
await phone.publish("saved");
await driver.sleep(3000);
await phone.page.goto("about:blank");
await driver.keepDiskFull(diskDirectory, 12, driver.IS_CONTROL ? 20e6 : 0);
await phone.loadApp().catch(() => {});
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  40,
);
console.log(`page: ${JSON.stringify((await phone.page.innerText("body")).slice(0, 280))}`);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!isListed));
