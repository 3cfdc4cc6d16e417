/**
 * Steps: a browser device in Firefox with persistent storage has a post on a disk of 250 MiB. Other data fills the disk.
 * The user opens the app a minute later, and again once there is room. With --control, Firefox has the storage limit of a
 * disk of 20 GiB. The script needs permission to create a mount namespace.
 *
 * Expected: DUR1 and STO7. The app lists the post.
 * Got: Firefox deletes all data of the origin, and the app starts as a new user.
 * Cause: the service worker fails to answer a navigation on the full disk. Firefox then clears an origin that has less
 * than 400 MiB of quota left.
 */

import { rmSync } from "node:fs";
import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(250);
const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(diskDirectory, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
  ...(driver.IS_CONTROL && { "dom.quotaManager.temporaryStorage.fixedLimit": 10 << 20 }),
});
await phone.publish("saved");
await phone.page.goto("about:blank");
await driver.keepDiskFull(diskDirectory, 70);
await phone.loadApp().catch(() => {});
await driver.sleep(20_000);
rmSync(join(diskDirectory, "other data"));
await phone.loadApp();
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  20,
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that are lost", Number(!isListed));
