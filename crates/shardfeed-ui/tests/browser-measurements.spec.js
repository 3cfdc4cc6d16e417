/** Prints the figures of docs/browser.md. Set MEASURE_BROWSER=1 and use a release build. Linux only. */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { Worker } from "node:worker_threads";
import { BrowserDevice, ShapedProxy } from "./browser-device.js";
import { expect, test } from "./fixtures.js";

const AUTHOR_COUNT = 20;
const PURPOSES = ["posts", "likes", "notes", "prices"];
const HISTORY_ENTRY_COUNT = 100_000;
const BACKLOG_ENTRY_COUNT = 1600;
const LINK_BYTES_PER_SECOND = 125_000;
const RUN_COUNT = 3;

/** @typedef {import("./fixtures.js").TestNode} TestNode */

test.skip(!process.env.MEASURE_BROWSER, "a benchmark");

/**
 * Lets the browser run for 2 ms in every 8. Chromium's own throttling does not apply to workers.
 * @param {BrowserDevice} device
 * @returns {Promise<() => Promise<unknown>>} Restores the full speed.
 */
async function slowBrowser(device) {
  const groupId = (await device.listProcesses()).find(({ type }) => type === "browser")?.id;
  const flag = new Int32Array(new SharedArrayBuffer(4));
  const code = `const { groupId, flag } = require("node:worker_threads").workerData;
    while (flag[0] === 0) {
      process.kill(-groupId, "SIGSTOP");
      Atomics.wait(flag, 0, 0, 6);
      process.kill(-groupId, "SIGCONT");
      Atomics.wait(flag, 0, 0, 2);
    }`;
  const exit = once(new Worker(code, { eval: true, workerData: { groupId, flag } }), "exit");
  return () => {
    Atomics.store(flag, 0, 1);
    return exit;
  };
}

/**
 * Publishes `entryCount` entries of about 230 bytes, spread over all authors and purposes.
 * @param {TestNode[]} authors
 * @param {number} entryCount
 */
async function publishEntries(authors, entryCount) {
  const publishShare = async (/** @type {TestNode} */ author) => {
    for (let left = entryCount / authors.length; left > 0; left -= 1000) {
      const entries = Array.from({ length: Math.min(left, 1000) }, (_, index) => ({
        purpose: PURPOSES[index % PURPOSES.length],
        content: { text: randomBytes(90).toString("hex").replace(/.{5}/g, "$& ") },
      }));
      await author.callApi("POST", "/v1/entries/batch", { entries });
    }
  };
  await Promise.all(authors.map(publishShare));
}

/**
 * @param {Pick<TestNode, "callApi">} node
 * @param {number} entryCount
 */
function waitForEntryCount(node, entryCount) {
  const getCount = async () => (await node.callApi("GET", "/v1/status")).entry_count;
  return expect
    .poll(getCount, { intervals: [50], timeout: 900_000 })
    .toBeGreaterThanOrEqual(entryCount);
}

/**
 * Returns the proportional set size of the largest renderer, which holds the page and its worker.
 * @param {BrowserDevice} device
 */
async function measureRendererMib(device) {
  const renderers = (await device.listProcesses()).filter(({ type }) => type === "renderer");
  const reports = renderers.map(({ id }) => readFile(`/proc/${id}/smaps_rollup`, "utf8"));
  const sizes = (await Promise.all(reports)).map((text) => Number(/Pss:\s+(\d+)/.exec(text)?.[1]));
  return Math.round(Math.max(...sizes) / 1024);
}

test("download, warm start, catch-up and memory", async ({ cluster }) => {
  test.setTimeout(1_800_000);
  const relay = await cluster.startNode("--relay", "--web-listen=127.0.0.1:0");
  const { browser_app_url } = await relay.callApi("GET", "/v1/status");
  const proxies = [browser_app_url, relay.endpoint.listen].map(
    (address) => new ShapedProxy(Number(address.split(":").at(-1))),
  );
  await Promise.all(proxies.map((proxy) => proxy.start()));
  const [browserProxy, nativeProxy] = proxies;
  const device = new BrowserDevice(
    join(cluster.directory, "profile"),
    `http://127.0.0.1:${browserProxy.port}`,
  );
  await device.start();
  await device.waitUntilInstalled();
  console.log(`download: ${browserProxy.downloadedBytes} bytes`);

  const native = await cluster.startNode(`--peer=127.0.0.1:${nativeProxy.port}`);
  const authors = await Promise.all(
    Array.from({ length: AUTHOR_COUNT }, (_, index) =>
      cluster.startMember(`Author ${index}`, relay),
    ),
  );
  await publishEntries(authors, HISTORY_ENTRY_COUNT);
  await waitForEntryCount(relay, HISTORY_ENTRY_COUNT + AUTHOR_COUNT);
  let startedAt = performance.now();
  for (const node of [device, native]) {
    await node.callApi("POST", "/v1/entries", { purpose: "profile", content: { name: "Mei" } });
    await node.callApi("DELETE", "/v1/recovery-phrase");
    for (const author of authors) await node.callApi("PUT", `/v1/follows/${author.userId}`, {});
  }
  let entryCount = HISTORY_ENTRY_COUNT + AUTHOR_COUNT + 1;
  for (const node of [device, native]) await waitForEntryCount(node, entryCount);
  console.log(
    `first sync: ${Math.round(performance.now() - startedAt)} ms, ${await measureRendererMib(device)} MiB`,
  );
  // Gives the background indexing time to finish.
  await device.callApi("GET", "/v1/search?q=abcde");
  await new Promise((resolve) => setTimeout(resolve, 45_000));

  for (let run = 0; run < 2 * RUN_COUNT; run++) {
    const isSlowed = run % 2 === 1;
    await Promise.all([device.stop(), ...proxies.map((proxy) => proxy.stop())]);
    await publishEntries(authors, BACKLOG_ENTRY_COUNT);
    entryCount += BACKLOG_ENTRY_COUNT;
    await waitForEntryCount(relay, entryCount + 1);
    await device.launchBrowser();
    device.page = await device.context.newPage();
    const restoreSpeed = isSlowed ? await slowBrowser(device) : async () => {};
    await device.page.goto(device.url, { waitUntil: "commit" });
    const firstScreen = await device.page.waitForFunction(
      () => document.querySelector("article") && performance.now(),
    );
    const figures = [`warm start ${Math.round(Number(await firstScreen.jsonValue()))} ms`];
    for (const [name, node, proxy] of /** @type {const} */ ([
      ["browser", device, browserProxy],
      ["native", native, nativeProxy],
    ])) {
      proxy.bytesPerSecond = LINK_BYTES_PER_SECOND;
      await proxy.start();
      startedAt = performance.now();
      await node.callApi("POST", "/v1/peers", { address: `127.0.0.1:${proxy.port}` });
      await waitForEntryCount(node, entryCount);
      figures.push(`${name} catch-up ${Math.round(performance.now() - startedAt)} ms`);
    }
    await restoreSpeed();
    console.log(
      `${isSlowed ? "slowed 4x" : "full speed"}: ${figures.join(", ")}, ${await measureRendererMib(device)} MiB`,
    );
  }
  await Promise.all([device.stop(), ...proxies.map((proxy) => proxy.stop())]);
});
