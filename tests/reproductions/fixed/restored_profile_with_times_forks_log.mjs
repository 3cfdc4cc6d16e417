/**
 * Steps: as in fixed/restored_profile_forks_log.mjs, but the copy preserves modification times.
 *
 * Expected: the restored device writes a new log, so the relay lists all three posts.
 * Got: the log forks.
 * Cause: the modification time is the only identity of a file that a browser exposes.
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
cpSync(device[directoryKey], `${device[directoryKey]}.copy`, {
  recursive: true,
  preserveTimestamps: true,
});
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
