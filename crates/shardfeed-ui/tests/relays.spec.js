/** Relays that are replaced, fail or run another version. */

import { once } from "node:events";
import { rm } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { BrowserDevice, reservePort } from "./browser-device.js";
import { clickButton, completeDialog, expect, followLinks, test } from "./fixtures.js";

/** @typedef {Pick<import("./fixtures.js").TestNode, "callApi">} ApiCaller */

/**
 * @param {ApiCaller} node
 * @param {string} groupId
 * @param {{userId: string}[]} relays
 */
function waitForMirrors(node, groupId, ...relays) {
  const listMirrors = async () => (await node.callApi("GET", `/v1/groups/${groupId}`)).mirror_ids;
  return expect.poll(listMirrors).toEqual(relays.map((relay) => relay.userId).sort());
}

/** @param {ApiCaller} node */
function waitForSibling(node) {
  return expect
    .poll(async () => (await node.callApi("GET", "/v1/mirrors")).suggested)
    .toHaveLength(2);
}

/**
 * @param {ApiCaller} node
 * @param {string} address
 */
function waitForConnection(node, address) {
  const listPeers = async () => (await node.callApi("GET", "/v1/status")).peers;
  return expect
    .poll(listPeers)
    .toContainEqual(expect.objectContaining({ address, connected: true }));
}

test("one confirmation moves the chats to a relay that replaced their mirror", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const admin = await cluster.startMember("Mei", relay);
  const member = await cluster.startMember("Lan", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const groupId = await admin.createGroup("Tea", member);
  await relay.stop();
  await rm(relay.dataDirectory, { recursive: true });
  await relay.start();

  const lan = await cluster.openApp(member);
  await followLinks(lan, "Chats", "Tea");
  await expect(lan.getByText("An admin of the chat can choose a new mirror")).toBeVisible();
  const mei = await cluster.openApp(admin, "zh-CN");
  await clickButton(mei, "使用新中继站");
  await waitForMirrors(member, groupId, relay);
  await expect(mei.locator(".notice")).toHaveCount(0);
  await expect(lan.locator("main .notice")).toHaveCount(0);

  const operator = await cluster.openApp(relay);
  await followLinks(operator, "Mirrored groups");
  await expect(operator.locator("section", { hasText: groupId.slice(0, 8) })).toContainText(
    /Mei.*Takes [\d.]+ kB/,
  );
});

test("two mirrors cover the selected chats, and one that fails is left", async ({ cluster }) => {
  const sibling = await cluster.startNode("--relay");
  const relay = await cluster.startNode("--relay", `--peer=${sibling.endpoint.listen}`);
  const admin = await cluster.startMember("Mei", relay);
  const [teaId, diaryId] = [await admin.createGroup("Tea"), await admin.createGroup("Diary")];
  await waitForSibling(admin);
  const page = await cluster.openApp(admin);
  await followLinks(page, "Settings", "Network");
  await clickButton(page, "Allow");
  await page.getByLabel("Diary").uncheck();
  await completeDialog(page);
  await waitForMirrors(admin, teaId, relay, sibling);
  await waitForMirrors(admin, diaryId);

  await relay.stop();
  await clickButton(page, "Stop using it");
  await waitForMirrors(admin, teaId, sibling);
});

test("chats move from their only mirror to its sibling", async ({ cluster }) => {
  const sibling = await cluster.startNode("--relay");
  const relay = await cluster.startNode("--relay", `--peer=${sibling.endpoint.listen}`);
  const admin = await cluster.startMember("Mei", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const groupId = await admin.createGroup("Tea");
  await waitForSibling(admin);
  await relay.stop();
  await clickButton(await cluster.openApp(admin), "Move my chats");
  await waitForMirrors(admin, groupId, sibling);
});

test("a browser fails over to a sibling, and any device adds any code of a relay", async ({
  cluster,
}) => {
  const startRelay = async (/** @type {string[]} */ ...options) => {
    const webAddress = `127.0.0.1:${await reservePort()}`;
    const node = await cluster.startNode("--relay", `--web-listen=${webAddress}`, ...options);
    return { node, webAddress, ...(await node.callApi("GET", "/v1/status")) };
  };
  const [sibling, stranger] = [await startRelay(), await startRelay()];
  const own = await startRelay(`--peer=${sibling.peer_code}`);
  const device = new BrowserDevice(join(cluster.directory, "profile"), own.peer_code);
  await device.start();
  await expect(device.page.getByLabel("Your name")).toBeVisible();
  await waitForSibling(device);

  await own.node.stop();
  await device.callApi("POST", "/v1/entries", { purpose: "posts", content: { text: "Hello" } });
  await sibling.node.waitForEntries("purpose=posts", 1);
  for (const address of [sibling.peer_address, sibling.browser_app_url, stranger.peer_code]) {
    await device.callApi("POST", "/v1/peers", { address });
  }
  for (const relay of [sibling, stranger]) await waitForConnection(device, relay.webAddress);
  expect((await device.callApi("GET", "/v1/status")).peers).toHaveLength(3);
  await device.stop();
});

test("a share link that is made during a relay's outage names its sibling", async ({ cluster }) => {
  const startRelay = async (/** @type {string[]} */ ...options) => {
    const node = await cluster.startNode(
      "--relay",
      `--web-listen=127.0.0.1:${await reservePort()}`,
      ...options,
    );
    return { node, ...(await node.callApi("GET", "/v1/status")) };
  };
  const sibling = await startRelay();
  const own = await startRelay(`--peer=${sibling.peer_code}`);
  const member = await cluster.startMember("Mei", own.node);
  const device = new BrowserDevice(join(cluster.directory, "profile"), own.browser_app_url);
  await device.start();
  await device.page.getByLabel("Your name").fill("Lan");
  await clickButton(device.page, "Continue");
  await clickButton(device.page, "Allow");
  await Promise.all([member, device].map(waitForSibling));
  const pages = [await cluster.openApp(member), device.page];
  /** @param {string} origin */
  async function waitForLinks(origin) {
    for (const page of pages) {
      await followLinks(page, "Settings");
      await expect(async () => {
        await clickButton(page, "Share link");
        const link = await page.locator("dialog code").innerText();
        await clickButton(page, "Close");
        expect(new URL(link).origin).toBe(origin);
      }).toPass();
    }
  }
  await waitForLinks(own.browser_app_url);
  await own.node.stop();
  await waitForLinks(sibling.browser_app_url);
  await device.stop();
});

test("the app says which side must upgrade", async ({ cluster }) => {
  for (const { wireVersion, advice } of [
    { wireVersion: 3, advice: "Its owner must update it" },
    { wireVersion: 19, advice: "Update Shardfeed here" },
  ]) {
    const port = await reservePort();
    const server = createServer((socket) =>
      socket
        .on("error", () => {})
        .resume()
        .write(Buffer.of(wireVersion)),
    );
    await once(server.listen(port, "127.0.0.1").unref(), "listening");
    const node = await cluster.startMember("Mei");
    await node.callApi("POST", "/v1/peers", { address: `127.0.0.1:${port}` });
    await expect((await cluster.openApp(node)).locator("header .notice")).toContainText(advice);
    server.close();
  }
});

test("a group that is created before linking ends gets the default mirror", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const primary = await cluster.startMember("Mei", relay);
  await primary.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const { code } = await primary.callApi("POST", "/v1/devices/link-codes", {});
  await primary.stop();
  const device = await cluster.startNode("--link", code, "--peer", relay.endpoint.listen);
  const page = await cluster.openApp(device);
  await followLinks(page, "Chats");
  await clickButton(page, "New group");
  await completeDialog(page, { "Group name": "Tea" });
  const [{ group_id }] = (await device.callApi("GET", "/v1/groups")).groups;
  await waitForMirrors(device, group_id);
  await primary.start();
  await waitForMirrors(device, group_id, relay);
});
