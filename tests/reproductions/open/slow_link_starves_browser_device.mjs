/**
 * Steps: a browser device follows an author and is closed. The author writes 120 posts of 200 characters. The device
 * returns over a steady link of 8 kbit/s without loss, which carries that backlog of 27 kB in 27 s. With --control the
 * device is a native node on the same link.
 *
 * Expected: B4 and WEB5. The device has all 120 posts within 60 s of connecting.
 * Got: it has none. It closes the link with "the peer does not answer" about every 12 s, and each new link starts over.
 * Cause: convert_socket in crates/shardfeed-cli/src/public_port/links.rs sends each write, which is a turn of 12 kB or
 * more, as one WebSocket message (by reading). A browser delivers only whole messages, so the liveness check in
 * crates/shardfeed-sync/src/link/liveness.rs, which counts the bytes of a partial record, sees a silent link.
 */

import { randomBytes } from "node:crypto";
import * as driver from "../browser_driver.mjs";

const POST_COUNT = 120;
const relay = await driver.Node.createRelay("relay");
const proxy = await driver.startShapedProxy(
  driver.IS_CONTROL ? { appUrl: `http://${relay.address}` } : relay,
);
const proxyAddress = new URL(proxy.appUrl).host;
// The relay must announce the proxy's address, or the device would fail over to the unshaped port.
await relay.stop();
relay.flags.push(
  ...(driver.IS_CONTROL
    ? ["--public-address", proxyAddress]
    : ["--web-url", `https://${proxyAddress}`]),
);
await relay.start();

const author = await driver.Node.create("author", ["--peer", relay.address]);
const device = driver.IS_CONTROL
  ? await driver.Node.create("laptop", ["--peer", proxyAddress])
  : await driver.Browser.create("phone", proxy.appUrl);
await device.call("PUT", `/v1/follows/${author.userId}`, {});
await author.publish("first post");
await driver.waitUntil(
  async () => (await device.listTexts()).length === 1,
  "the first post arrives",
);
await device.stop();

const createPost = () => ({
  purpose: "posts",
  content: { text: randomBytes(150).toString("base64") },
});
await author.call("POST", "/v1/entries/batch", {
  entries: Array.from({ length: POST_COUNT }, createPost),
});
const countMissing = async (node) => POST_COUNT + 1 - (await node.listTexts()).length;
await driver.waitUntil(async () => (await countMissing(relay)) === 0, "the relay has the posts");

proxy.rateKbitPerSecond = 8;
await device.start();
await driver.waitUntil(
  async () => (await device.getStatus()).peers[0].connected,
  "the device connects",
);
const startTime = performance.now();
await driver.pollUntil(async () => (await countMissing(device)) === 0, 60);
console.log(`seconds since the connection: ${Math.round((performance.now() - startTime) / 1000)}`);
await driver.reportFailures("missing posts", await countMissing(device));
