/**
 * Steps: a browser device is installed from a relay of release 0.2.0, the relay is upgraded, and the app is opened once.
 * A proxy stands for a link that is too slow for one installation. It shortens the transitional worker's timeouts to
 * 10 s, sends a part of the engine over 50 s and then stalls, and fails the next installation after two parts, as Chromium
 * does after five minutes. $SHARDFEED_BINARY_0_2_0 must be a build that includes the browser app.
 *
 * Expected: WEB8 and B4. The download continues without another opening, repeats no part, and the device then syncs.
 */

import { once } from "node:events";
import { createServer, request } from "node:http";
import { connect } from "node:net";
import { resolve } from "node:path";
import * as driver from "../browser_driver.mjs";

const ENGINE_PATH = "/host/engine_bg.wasm";
const TIMEOUT_PATTERN = /(?<=const (TRANSITIONAL_DOWNLOAD|STALL)_TIMEOUT_MS = )[\d_]+/g;
const EXPECTED_TIMEOUTS = "240_000,60_000";
/** The stream outlasts the installation by more than the 30 s after which an idle worker is stopped. */
const STREAM_DURATION_SECONDS = 50;
const BYTES_PER_SECOND = 32_000;

const relay = await driver.Node.createRelay(
  "relay",
  [],
  resolve(process.env.SHARDFEED_BINARY_0_2_0),
);
const target = { host: "127.0.0.1", port: Number(new URL(relay.appUrl).port) };
const enginePaths = [];
let [isSlow, hasFailed, streamedBytes] = [false, false, 0];

async function streamSlowly(body, outgoing) {
  for (let second = 0; second < STREAM_DURATION_SECONDS && !outgoing.destroyed; second++) {
    outgoing.write(body.subarray(streamedBytes, streamedBytes + BYTES_PER_SECOND));
    streamedBytes += BYTES_PER_SECOND;
    await driver.sleep(1000);
  }
}

const proxy = createServer(({ url: path, method, headers }, outgoing) => {
  const isWorker = isSlow && path.startsWith("/service-worker");
  const isEngine = isSlow && /^\/host\/engine(_bg|-parts)/.test(path);
  if (isEngine && enginePaths.length === 3 && !hasFailed) {
    hasFailed = true;
    return void outgoing.writeHead(504).end();
  }
  if (isEngine) enginePaths.push(path);
  request({ ...target, path, method, headers: isWorker ? {} : headers }, async (response) => {
    let body = Buffer.concat(await response.toArray());
    if (isWorker && method === "GET") {
      const timeouts = String(String(body).match(TIMEOUT_PATTERN));
      if (timeouts !== EXPECTED_TIMEOUTS)
        throw new Error(`${path} has the timeouts ${timeouts}, not ${EXPECTED_TIMEOUTS}`);
      body = String(body).replace(TIMEOUT_PATTERN, (value) => "10_000".padStart(value.length));
    }
    outgoing.writeHead(response.statusCode, response.headers);
    if (isSlow && path === ENGINE_PATH) streamSlowly(body, outgoing);
    else outgoing.end(body);
  })
    .on("error", () => outgoing.destroy())
    .end();
});
proxy.on("upgrade", ({ url, headers }, client) => {
  const socket = connect(target);
  const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
  socket.write(`GET ${url} HTTP/1.1\r\n${lines.join("")}\r\n`);
  for (const stream of [client, socket]) stream.on("error", () => client.destroy());
  client.pipe(socket).pipe(client);
});
const port = await driver.allocatePort();
await once(proxy.listen(port, "127.0.0.1"), "listening");
const pollInNewTab = driver.startPlainChromium(`http://127.0.0.1:${port}`);

if (!(await pollInNewTab("navigator.serviceWorker.ready.then(() => true)", 60)))
  throw new Error("the app is not installed");
await relay.stop();
relay.binary = driver.BINARY;
await relay.start();
isSlow = true;

const isDownloaded = await pollInNewTab(
  `navigator.serviceWorker.ready.then(({ waiting }) => /worker-\\d/.test(waiting?.scriptURL))`,
  150,
);
const isSynced = await pollInNewTab(
  `fetch("/v1/status").then(async (r) => (await r.json()).peers[0].synced)`,
  20,
);
const checks = {
  isDownloaded,
  isSynced,
  hasFailed,
  usesWholeStream: streamedBytes === STREAM_DURATION_SECONDS * BYTES_PER_SECOND,
  repeatsNoRequest: new Set(enginePaths).size === enginePaths.length,
  keepsFirstAttempt: !enginePaths.includes("/host/engine-parts/0"),
};
console.log(checks, enginePaths.join(" "));
await driver.reportFailures("failed checks", Object.values(checks).filter((ok) => !ok).length);
