/**
 * Steps: a browser device in Firefox installs the app. The connection closes in the middle of the compressed body of one
 * script that the service worker downloads. The user opens the app again, and then while the relay is down.
 *
 * Expected: WEB5. The app opens from its cache.
 * Got: the cache holds the truncated script, and the app does not start until the relay has another release.
 * Cause: Firefox ends a truncated Brotli body without an error.
 */

import { join } from "node:path";
import * as driver from "../browser_driver.mjs";

const SCRIPT_PATH = "/host/boot.js";

const relay = await driver.Node.createRelay("relay");
let truncatedRequest;
let isTruncated = false;
function selectRequest(incoming) {
  const { url, headers } = incoming;
  // A page requests the script with the destination `script`.
  if (truncatedRequest || url !== SCRIPT_PATH || headers["sec-fetch-dest"] !== "empty") return;
  truncatedRequest = incoming;
  delete headers["if-none-match"];
}
const proxy = await driver.startFileProxy(relay, selectRequest, (outgoing, body) => {
  if (outgoing.req !== truncatedRequest) return outgoing.end(body);
  isTruncated = truncatedRequest.headers["accept-encoding"].includes("br");
  outgoing.write(body.subarray(0, body.length >> 1), () => outgoing.socket.end());
});

const phone = await driver.startFirefox(proxy.appUrl, join(driver.SCRATCH, "profile"), {
  "dom.quotaManager.temporaryStorage.fixedLimit": 10 << 20,
});
await phone.publish("saved");
await driver.waitUntil(() => isTruncated, `the proxy truncates ${SCRIPT_PATH}`);
const getInstallationState = () =>
  phone.page.evaluate(async () => {
    const registration = await navigator.serviceWorker.getRegistration();
    return (registration?.installing ?? registration?.waiting ?? registration?.active)?.state;
  });
await driver.waitUntil(
  async () => [undefined, "activated"].includes(await getInstallationState()),
  "the first installation ends",
);
// A failed installation is repeated at the next start.
if (!(await getInstallationState())) await phone.loadApp();
await driver.waitUntil(
  async () => (await getInstallationState()) === "activated",
  "the service worker is active",
);
proxy.stop();
await phone.loadApp().catch(() => {});
const isListed = await driver.pollUntil(
  async () => (await phone.listTexts()).includes("saved"),
  20,
);
await driver.applyTimeout(phone.stop(), 10);
await driver.reportFailures("posts that cannot be read", Number(!isListed));
