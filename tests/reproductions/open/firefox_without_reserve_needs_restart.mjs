/**
 * Steps: a browser device in Firefox has no reserve left, as after eight stops on a full disk; a page that crashes releases
 * none either. The disk fills, and the user leaves the page, frees the space and opens the app again. With --control the
 * reserve is kept. The script needs permission to create a mount namespace.
 *
 * Expected: STO7. The app lists the post.
 * Got: every start fails with "acquire sync access handle: UnknownError" until Firefox has restarted.
 * Cause: Firefox could not remove its marks of the open files, and then opens no file of the origin.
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
await driver.sleep(5000);
if (!driver.IS_CONTROL)
  await phone.page.evaluate(async () => {
    const directory = await navigator.storage.getDirectory();
    for (let index = 0; index < 8; index++) await directory.removeEntry(`reserve.${index}`);
  });
await driver.keepDiskFull(diskDirectory, 12);
await phone.page.goto("about:blank");
await driver.sleep(10_000);
rmSync(join(diskDirectory, "other data"));
await phone.loadApp();
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  20,
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!isListed));
