/**
 * Steps: as in fixed/firefox_does_not_start_on_full_disk.mjs, but the disk is filled again and the app is opened twice.
 *
 * Expected: STO7. Both starts list the post.
 * Got: in 7 of 16 runs the second start fails with "acquire sync access handle: UnknownError", even after the whole
 * reserve is released.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const diskDirectory = driver.mountSmallDisk(250);
const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(diskDirectory, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
  // The limit, in KiB, of a disk of ordinary size. See firefox_erases_account_on_full_disk.mjs.
  "dom.quotaManager.temporaryStorage.fixedLimit": 10 << 20,
});
await phone.publish("saved");
await driver.sleep(3000);
let failureCount = 0;
// The second start follows one that has used the reserve.
for (let startIndex = 0; startIndex < 2; startIndex++) {
  await phone.page.goto("about:blank");
  await driver.keepDiskFull(diskDirectory, 12, driver.IS_CONTROL ? 20e6 : 0);
  await phone.loadApp().catch(() => {});
  const isListed = await driver.pollUntil(
    async () => (await phone.listTexts()).includes("saved"),
    40,
  );
  console.log(`page: ${JSON.stringify((await phone.page.innerText("body")).slice(0, 280))}`);
  failureCount += Number(!isListed);
}
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("starts that cannot read the post", failureCount);
