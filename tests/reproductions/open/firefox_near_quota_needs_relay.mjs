/**
 * Steps: a browser device in Firefox with persistent storage has a quota of 250 MiB. The user opens the app while the relay
 * is down. With --control the quota is 10 GiB.
 *
 * Expected: WEB5. The app opens and lists the user's post.
 * Got: Firefox cannot connect.
 * Cause: the service worker of such an origin handles no request, so that Firefox has no reason to delete its data.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
  "dom.quotaManager.temporaryStorage.fixedLimit": (driver.IS_CONTROL ? 10_240 : 250) * 1024,
});
await phone.publish("saved");
// The page checks its quota every 5 s.
await driver.sleep(12_000);
await relay.stop();
const listTexts = phone.loadApp().then(() => phone.listTexts());
const texts = await driver.applyTimeout(
  listTexts.catch(() => []),
  30,
  [],
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!texts.includes("saved")));
