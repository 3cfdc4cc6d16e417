/**
 * Steps: the disk of a browser device in Firefox fills while the app is open. The user leaves the page, frees the space
 * and opens the app again. With --control 20 MB stay free. The script needs permission to create a mount namespace.
 *
 * Expected: STO7. The app lists the post.
 * Got: every start failed with "acquire sync access handle: UnknownError".
 */

import { rmSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(250);
const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(diskDirectory, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
});
await phone.publish("saved");
await driver.sleep(3000);
await driver.keepDiskFull(diskDirectory, 5, driver.IS_CONTROL ? 20e6 : 0);
await phone.page.goto("about:blank");
await driver.sleep(10_000);
rmSync(join(diskDirectory, "other data"));
await phone.loadApp();
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  40,
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!isListed));
