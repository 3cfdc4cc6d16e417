/**
 * Steps: a browser device is installed from a relay of release 0.2.0 and posts. The relay is upgraded, and the device
 * downloads the new release. The app is next opened while the relay is down, and posts. The relay is then rolled back.
 *
 * Expected: the app opens with its data, and the relay gets the second post.
 */

import { cpSync, renameSync } from "node:fs";
import { resolve } from "node:path";
import {
  BINARY,
  Browser,
  Node,
  pollUntil,
  reportFailures,
  sleep,
  waitUntil,
} from "../browser_driver.mjs";

const oldBinary = resolve(process.env.SHARDFEED_BINARY_0_2_0);
const relay = await Node.createRelay("relay", [], oldBinary);
const phone = await Browser.create("phone", relay.appUrl);
await phone.publish("before the upgrade");

await relay.stop();
relay.binary = BINARY;
await relay.start();
const hasUpdate = async () =>
  (await (await navigator.serviceWorker.ready).update()).waiting !== null;
await waitUntil(() => phone.page.evaluate(hasUpdate), "the new release is downloaded");
await phone.stop();

await relay.stop();
await phone.start();
await phone.publish("offline");
await phone.stop();

renameSync(relay.directory, `${relay.directory}.new`);
cpSync(`${relay.directory}.new/upgrade-backup-2`, relay.directory, { recursive: true });
relay.binary = oldBinary;
await relay.start();
await phone.start();
for (let index = 0; index < 2; index++) {
  await sleep(8000);
  // The page reloads itself when the release changes, which can interrupt a navigation.
  await phone.loadApp().catch(() => {});
}

const isWorking = async () =>
  (await phone.listTexts()).includes("before the upgrade") &&
  (await relay.listTexts()).includes("offline");
await reportFailures(
  "devices that do not sync with their data",
  Number(!(await pollUntil(isWorking, 60))),
);
