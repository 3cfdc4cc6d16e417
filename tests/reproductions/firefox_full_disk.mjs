/** The steps that the scripts on Firefox's deletion of an account share. */

import { rmSync } from "node:fs";
import { join } from "node:path";
import * as driver from "./browser_driver.mjs";

const OPENING_COUNT = 3;

/**
 * Opens a device without persistent storage on a full disk, with its relay down if `isOffline`.
 * Returns 1 if it lacks its post once there is room or had a service worker, or else 0.
 */
export async function countPostsLostOnFullDisk({ isOffline }) {
  const diskDirectory = driver.mountSmallDisk(250);
  const relay = await driver.Node.createRelay("relay");
  const phone = await driver.createFirefoxDevice(relay.appUrl, join(diskDirectory, "profile"), {
    "dom.storageManager.prompt.testing.allow": false,
    // Firefox otherwise stops an idle service worker after a minute.
    "dom.serviceWorkers.idle_timeout": 5000,
    "dom.serviceWorkers.idle_extended_timeout": 5000,
    ...(driver.IS_CONTROL && { "dom.quotaManager.temporaryStorage.fixedLimit": 10 << 20 }),
  });
  await phone.publish("saved");
  // Firefox deletes the account only if it has a service worker.
  const hasServiceWorker = () =>
    phone.page.evaluate(async () =>
      Boolean((await navigator.serviceWorker.getRegistration())?.active),
    );
  const isAtRisk = (await driver.pollUntil(hasServiceWorker, 15)) && !driver.IS_CONTROL;
  console.log(`has a service worker near the quota: ${isAtRisk}`);
  const otherTabs = [];
  while (otherTabs.length < OPENING_COUNT - 1) otherTabs.push(await phone.context.newPage());
  await phone.page.goto("about:blank");
  if (isOffline) await relay.stop();
  await driver.keepDiskFull(diskDirectory, 25);
  // All of these navigations fail in a service worker before a page can unregister it.
  const navigations = [phone.page, ...otherTabs].map((tab) => tab.goto(phone.appUrl));
  await driver.applyTimeout(Promise.allSettled(navigations), 10);
  await driver.keepDiskFull(diskDirectory, 4);
  for (const tab of otherTabs) await tab.close();
  for (let index = 0; index < OPENING_COUNT; index++) {
    await driver.applyTimeout(
      phone.loadApp().catch(() => {}),
      10,
    );
    await driver.keepDiskFull(diskDirectory, 4);
  }
  rmSync(join(diskDirectory, "other data"));
  if (isOffline) await relay.start();
  await phone.loadApp();
  const isListed = await driver.pollUntil(
    async () => (await phone.listTexts()).includes("saved"),
    20,
  );
  console.log(`page: ${JSON.stringify((await phone.page.innerText("body")).slice(0, 200))}`);
  await driver.applyTimeout(phone.stop(), 10);
  return Number(!isListed || isAtRisk);
}
