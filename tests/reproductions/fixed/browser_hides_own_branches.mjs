/**
 * Steps: as in open/restored_profile_with_times_forks_log.mjs, which forks the device's log of posts. The user then opens
 * the screen that the app's notice of the fork links to.
 *
 * Expected: ORD3. The screen shows the posts of both branches.
 * Got: only the command line and the API listed them, and the user of a browser has neither.
 */

import { cpSync } from "node:fs";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
const phone = await driver.Browser.create("phone", relay.appUrl);
const texts = ["post of the original", "post of the copy"];

async function publishAndStop(text) {
  await phone.publish(text);
  const isStored = async () => (await relay.listTexts()).includes(text);
  await driver.waitUntil(isStored, `the relay stores ${text}`);
  await phone.stop();
}

await publishAndStop("first");
const copyDirectory = `${phone.profileDirectory}.copy`;
cpSync(phone.profileDirectory, copyDirectory, { recursive: true, preserveTimestamps: true });
await phone.start();
await publishAndStop(texts[0]);
await relay.stop();
phone.profileDirectory = copyDirectory;
await phone.start();
await phone.publish(texts[1]);
await relay.start();
const hasFork = async () => (await phone.call("GET", "/v1/forks")).forks.length > 0;
await driver.waitUntil(hasFork, "the device flags the fork");

await phone.loadApp("#/network");
async function countMissing() {
  const screenText = await phone.page.innerText("body");
  return texts.filter((text) => !screenText.includes(text)).length;
}
await driver.pollUntil(async () => (await countMissing()) === 0, 30);
await driver.reportFailures("posts that the user cannot read", await countMissing());
