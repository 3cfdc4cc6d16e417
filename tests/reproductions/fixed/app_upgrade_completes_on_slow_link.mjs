/**
 * Steps: as in open/slow_link_never_upgrades_app.mjs, but the app stays open for up to 700 s, which is over two of
 * Chromium's limits for an installation. No timeout is shortened, so the script takes 8 minutes.
 *
 * Expected: WEB8 and B4. The download continues without another opening, and the device then syncs.
 */

import { resolve } from "node:path";
import * as driver from "../browser_driver.mjs";

const oldBinary = resolve(process.env.SHARDFEED_BINARY_0_2_0);
const relay = await driver.Node.createRelay("relay", [], oldBinary);
if (!(await fetch(relay.appUrl)).ok)
  throw new Error(`SHARDFEED_BINARY_0_2_0=${oldBinary} lacks the browser app`);
const proxy = await driver.startShapedProxy(relay);
const pollInNewTab = driver.startPlainChromium(proxy.appUrl);

if (!(await pollInNewTab("navigator.serviceWorker.ready.then(() => true)", 60)))
  throw new Error("the app is not installed");
await relay.stop();
relay.binary = driver.BINARY;
await relay.start();
Object.assign(proxy, { rateKbitPerSecond: driver.IS_CONTROL ? 64 : 44, byteCount: 0 });

const isDownloaded = await pollInNewTab(
  `navigator.serviceWorker.ready.then(({ waiting }) => /worker-\\d/.test(waiting?.scriptURL))`,
  700,
);
console.log(`the release is downloaded: ${isDownloaded}; bytes on the link: ${proxy.byteCount}`);
const isSynced = await pollInNewTab(
  `fetch("/v1/status").then(async (r) => (await r.json()).peers[0].synced)`,
  20,
);
await driver.reportFailures("devices that do not sync after the upgrade", Number(!isSynced));
