/**
 * Steps: a browser's profile is copied while the browser is closed, as a backup of the computer does. The device then
 * posts "second", which its relay stores. The copy is restored, and the device posts "third" before it reaches the
 * relay. With --control the device is a native node, whose data directory is copied and restored in the same way.
 *
 * Expected: DEV12, WEB5 and DUR3. The restored device writes a new log, so the relay lists all three posts.
 * Got: the log forks. The fork is flagged, and "second" and "third" are no longer listed.
 * Cause: crates/shardfeed-store/src/hosted.rs, Store::open_hosted, passes an empty file identity, so a copy keeps the
 * incarnation of its original (by reading).
 */

import { cpSync } from "node:fs";
import {
  Browser,
  IS_CONTROL,
  Node,
  pollUntil,
  reportFailures,
  waitUntil,
} from "../browser_driver.mjs";

const relay = await Node.createRelay("relay");
const device = await (IS_CONTROL
  ? Node.create("laptop", ["--peer", relay.address])
  : Browser.create("phone", relay.appUrl));
const directoryKey = IS_CONTROL ? "directory" : "profileDirectory";

async function publishAndStop(text) {
  await device.publish(text);
  await waitUntil(async () => (await relay.listTexts()).includes(text), `the relay stores ${text}`);
  await device.stop();
}

await publishAndStop("first");
cpSync(device[directoryKey], `${device[directoryKey]}.copy`, { recursive: true });
await device.start();
await publishAndStop("second");
await relay.stop();
device[directoryKey] += ".copy";
await device.start();
await device.publish("third");
await relay.start();

await pollUntil(async () => (await relay.listTexts()).length === 3, 60);
const texts = await relay.listTexts();
console.log(
  `posts: ${JSON.stringify(texts)}; forks: ${(await relay.call("GET", "/v1/forks")).forks.length}`,
);
await reportFailures("posts that are not listed", 3 - texts.length);
