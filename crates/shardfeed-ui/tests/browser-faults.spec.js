/** A browser device after a kill, on a slow link, at its storage limit and beside a suspended tab. */

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { BrowserDevice, reservePort } from "./browser-device.js";
import { clickButton, test as clusterTest, expect, submitComposer } from "./fixtures.js";

/** @typedef {import("./fixtures.js").TestNode} TestNode */
/** @typedef {{relay: TestNode, author: TestNode, device: BrowserDevice}} Fixtures */

/** @type {import("@playwright/test").Fixtures<Fixtures, {}, {cluster: any}>} */
const fixtures = {
  async relay({ cluster }, use) {
    await use(await cluster.startNode("--relay", `--web-listen=127.0.0.1:${await reservePort()}`));
  },
  async author({ cluster, relay }, use) {
    await use(await cluster.startMember("Jun", relay));
  },
  async device({ cluster, relay }, use) {
    const { browser_app_url } = await relay.callApi("GET", "/v1/status");
    const device = new BrowserDevice(join(cluster.directory, "profile"), browser_app_url);
    await device.start();
    await device.page.locator(".host-notice button").click();
    await device.callApi("POST", "/v1/entries", { purpose: "profile", content: { name: "Mei" } });
    await device.waitUntilInstalled();
    await device.loadApp(device.page);
    await use(device);
    await device.stop();
  },
};
const test = clusterTest.extend(fixtures);

test("a sent draft does not return when local storage loses its last writes", async ({
  device,
}) => {
  const { page } = device;
  await page.getByRole("textbox").fill("ok");
  const snapshot = await page.evaluate(() => Object.entries(localStorage));
  await submitComposer(page, "ok");
  await page.evaluate((items) => {
    localStorage.clear();
    for (const [key, value] of items) localStorage.setItem(key, value);
  }, snapshot);
  await device.loadApp(page);
  await expect(page.getByRole("textbox")).toHaveValue("");
  await submitComposer(page, "ok");
  await expect(page.getByRole("article")).toHaveCount(2);
});

test("a tab says that the tab with the node does not answer", async ({ device }) => {
  await device.callApi("GET", "/v1/status");
  const tab = await device.openTab();
  const label = tab.locator("header .tag");
  await expect(label).toHaveText("Up to date");
  const [worker] = device.page.workers();
  const original = await worker.evaluateHandle(() => {
    const { postMessage } = BroadcastChannel.prototype;
    /** @type {[BroadcastChannel, unknown][]} */
    const queue = [];
    BroadcastChannel.prototype.postMessage = function (message) {
      queue.push([this, message]);
    };
    return { postMessage, queue };
  });
  await expect(label).toHaveText("Waiting");
  await expect(tab.locator(".host-notice")).toContainText("waiting for another tab");
  await original.evaluate(({ postMessage, queue }) => {
    Object.assign(BroadcastChannel.prototype, { postMessage });
    for (const [channel, message] of queue) channel.postMessage(message);
  });
  await expect(label).toHaveText("Up to date");
  await expect(tab.locator(".host-notice")).toHaveCount(0);
});

test("a link carries a large entry in small messages in both directions", async ({
  author,
  device,
}) => {
  /** @type {number[]} */
  const sizes = [];
  device.page.on("websocket", (socket) => {
    socket.on("framereceived", ({ payload }) => sizes.push(payload.length));
    socket.on("framesent", ({ payload }) => sizes.push(payload.length));
  });
  await device.loadApp(device.page);
  for (const [writer, reader] of [
    [author, device],
    [device, author],
  ]) {
    await reader.callApi("PUT", `/v1/follows/${writer.userId}`, {});
    const content = { text: randomBytes(15_000).toString("base64") };
    const { entry_id } = await writer.callApi("POST", "/v1/entries", { purpose: "posts", content });
    await expect(() => reader.callApi("GET", `/v1/entries/${entry_id}`)).toPass();
  }
  expect(Math.max(...sizes)).toBe(1024);
});

test("a browser device prefetches a voice note only after it has left mobile data", async ({
  author,
  device,
}) => {
  const { page } = device;
  await page.addInitScript(() => {
    const value = Object.assign(new EventTarget(), { type: "cellular" });
    Object.defineProperty(navigator, "connection", { value });
  });
  await device.loadApp(page);
  await page.goto("/#/storage");
  await clickButton(page, "Limit downloads");
  await page.getByLabel("MB a day").fill("5");
  await page.getByLabel("Only on Wi-Fi").check();
  await clickButton(page, "Save");
  await expect(page.getByText(/of 5(\.0)? MB used today/)).toBeVisible();

  const { group_id } = await author.callApi("POST", "/v1/groups", { name: "Tea" });
  await author.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: device.userId });
  await expect(() => device.callApi("POST", "/v1/groups/join", { group_id })).toPass();
  /** @param {object} content */
  const sendMessage = async (content) => {
    const { entry_id } = await author.callApi("POST", "/v1/entries", { group_id, content });
    await expect(() => device.callApi("GET", `/v1/entries/${entry_id}`)).toPass();
  };
  await sendMessage({ text: "Hello" });
  await device.callApi("DELETE", `/v1/unread/${group_id}`);
  // Otherwise the author would ask this device to keep the file.
  await device.callApi("PUT", "/v1/storage", { author_bytes_max: 20_000 });
  const samples = "voice".repeat(6000);
  const file = await author.callApi("POST", `/v1/blobs?group_id=${group_id}`, { samples });
  await sendMessage({ attachments: [{ ...file, media_type: "audio/mpeg" }] });
  const getStatus = () => device.callApi("GET", "/v1/prefetch");
  expect(await getStatus()).toMatchObject({
    network: "mobile",
    daily_bytes_used: 0,
    pending_file_count: 0,
  });
  await page.evaluate(() => {
    const { connection } = /** @type {any} */ (navigator);
    Object.assign(connection, { type: "wifi" }).dispatchEvent(new Event("change"));
  });
  await expect.poll(async () => (await getStatus()).daily_bytes_used).toBeGreaterThan(file.size);
});

test("a device that refuses entries at its storage limit says so", async ({ author, device }) => {
  const attachment = await device.page.evaluate(async () => {
    const body = new Blob([new Uint8Array(12e6).fill(65)]);
    return (await fetch("/v1/blobs", { method: "POST", body })).json();
  });
  await device.callApi("POST", "/v1/entries", {
    purpose: "posts",
    content: { attachments: [attachment] },
  });
  await device.callApi("PUT", "/v1/storage", { store_bytes_max: 10e6 });
  await device.callApi("PUT", `/v1/follows/${author.userId}`, {});
  await author.publishEntry("posts", { text: "No room" });
  await expect(device.page.locator("header .tag")).toHaveText("Storage full");
  await device.callApi("PUT", "/v1/storage", { store_bytes_max: 500e6 });
  await expect(device.page.locator("header .tag")).toHaveText("Up to date");
});
