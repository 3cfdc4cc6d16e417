/**
 * Steps: a browser device is installed from a relay of release 0.2.0, and the relay is upgraded. The app then stays open
 * for 450 s on a link of 44 kbit/s, which carries the release of 2.2 MB in about 380 s, and is opened again. With
 * --control the link has 64 kbit/s. $SHARDFEED_BINARY_0_2_0 must be a build that includes the browser app. The script
 * takes 8 minutes. It does not use Playwright, which would attach a debugger to the service worker.
 *
 * Expected: WEB8 and B4. The device runs the new release and syncs.
 * Got: the download takes about 448 s, so a slightly larger release or a busy machine leaves none waiting after 450 s.
 * Cause: the release has grown to nearly all that the link carries in that time.
 * Depends on timing: the download ends within seconds of the limit.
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
  "navigator.serviceWorker.ready.then(({ waiting }) => waiting !== null)",
  450,
);
console.log(`the release is downloaded: ${isDownloaded}; bytes on the link: ${proxy.byteCount}`);
const isSynced = await pollInNewTab(
  `fetch("/v1/status").then(async (r) => (await r.json()).peers[0].synced)`,
  20,
);
await driver.reportFailures("devices that do not sync after the upgrade", Number(!isSynced));
