/**
 * Steps: a browser device in Firefox has a quota of 600 MiB and a service worker. While its relay is down, it
 * stores a file of 120 MB.
 *
 * Expected: it unregisters the service worker, whose failures on a full disk would make Firefox delete the account.
 * Got: it kept that worker, because a replacement had to come from the relay.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const relay = await driver.Node.createRelay("relay");
const phone = await driver.createFirefoxDevice(relay.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.storageManager.prompt.testing.allow": true,
  "dom.quotaManager.temporaryStorage.fixedLimit": 600 * 1024,
});
const hasServiceWorker = () =>
  phone.page.evaluate(async () =>
    Boolean((await navigator.serviceWorker.getRegistration())?.active),
  );
await driver.waitUntil(hasServiceWorker, "the service worker is active");
await relay.stop();
const status = await phone.page.evaluate(async () => {
  const body = new Blob([new Uint8Array(120e6).fill(65)]);
  return (await fetch("/v1/blobs", { method: "POST", body })).status;
});
await driver.waitUntil(() => status === 200, "the file is stored");
const isRemoved = await driver.pollUntil(async () => !(await hasServiceWorker()), 20);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("service workers near the quota", Number(!isRemoved));
