/**
 * Steps: a browser profile and its relay are both restored from copies. The device syncs and posts, which forks its log of
 * posts once the original relay returns. The user then opens the screen that the app's notice of the fork links to.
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

async function startAndSync() {
  await phone.start();
  const isSynced = async () =>
    (await phone.call("GET", "/v1/peers")).peers.some((peer) => peer.synced);
  await driver.waitUntil(isSynced, "the device syncs");
}

await publishAndStop("first");
const copyDirectory = `${phone.profileDirectory}.copy`;
cpSync(phone.profileDirectory, copyDirectory, { recursive: true, preserveTimestamps: true });
await relay.stop();
const relayDirectory = relay.directory;
cpSync(relayDirectory, `${relayDirectory}.copy`, { recursive: true });
await relay.start();
await startAndSync();
await publishAndStop(texts[0]);
await relay.stop();
phone.profileDirectory = copyDirectory;
relay.directory = `${relayDirectory}.copy`;
await relay.start();
await startAndSync();
await phone.publish(texts[1]);
await relay.stop();
relay.directory = relayDirectory;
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
