/** Labels, prompts and buttons in states that normal use rarely reaches. */

import { rm } from "node:fs/promises";
import { reservePort } from "./browser-device.js";
import {
  clickButton,
  completeDialog,
  createTexts,
  expect,
  followLinks,
  submitComposer,
  submitDialog,
  test,
} from "./fixtures.js";

/** @typedef {import("./fixtures.js").TestNode} TestNode */

/** @param {TestNode} primary */
async function createLinkCode(primary) {
  return (await primary.callApi("POST", "/v1/devices/link-codes", {})).code;
}

/**
 * @param {{startNode: (...options: string[]) => Promise<TestNode>}} cluster
 * @param {TestNode} primary
 */
async function linkDevice(cluster, primary) {
  const code = await createLinkCode(primary);
  const device = await cluster.startNode("--link", code, "--peer", primary.endpoint.listen);
  await device.waitUntilLinked();
  const { device_id } = await device.callApi("GET", "/v1/status");
  return { device, code, path: `/v1/devices/${device_id}` };
}

/**
 * @param {TestNode} node
 * @param {string} groupId
 * @param {Record<string, unknown>} expected
 */
function waitForGroup(node, groupId, expected) {
  return expect(async () =>
    expect(await node.callApi("GET", `/v1/groups/${groupId}`)).toMatchObject(expected),
  ).toPass();
}

/** @param {TestNode} node */
async function reinstallNode(node) {
  await node.stop();
  await rm(node.dataDirectory, { recursive: true });
  await node.start();
}

test("a new link code replaces a used one and keeps the post", async ({ cluster }) => {
  const primary = await cluster.startMember("Mei");
  const { code } = await linkDevice(cluster, primary);
  const page = await cluster.openApp(
    await cluster.startNode("--link", code, "--peer", primary.endpoint.listen),
  );
  await submitComposer(page, "Written before the link");
  await followLinks(page, "Another device has used this link code");
  await submitDialog(page, "Enter a new code", {
    "Link code or recovery phrase": await createLinkCode(primary),
  });
  await primary.waitForEntries("purpose=posts", 1);
  await expect(page.locator("header .notice")).toHaveCount(0);
});

test("a double tap on Admit admits one person", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const path = `/v1/groups/${await admin.createGroup("Tea")}`;
  const { code } = await admin.callApi("POST", `${path}/link`);
  for (const name of ["Lan", "Bo", "Jun"])
    await (await cluster.startMember(name, admin)).callApi("POST", "/v1/groups/join", {
      invite_code: code,
    });
  const page = await cluster.openApp(admin);
  await followLinks(page, "Chats", "Tea", "Members");
  const buttons = page.getByRole("button", { name: "Admit", exact: true });
  await expect(buttons).toHaveCount(3);
  // The second tap follows as soon as the next card has moved up.
  await buttons.nth(1).evaluate((button) => {
    const observer = new MutationObserver(() => {
      if (document.querySelectorAll(".card.unread").length === 3) return;
      observer.disconnect();
      /** @type {HTMLElement} */ (button).click();
    });
    observer.observe(document.body, { childList: true, subtree: true });
  });
  await buttons.first().click();
  await expect(buttons).not.toHaveCount(3);
  await expect(buttons.first()).toBeEnabled();
  expect((await admin.callApi("GET", `${path}/requests`)).requests).toHaveLength(2);
});

test("messages that event lines push off the screen stay unread", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const member = await cluster.startMember("Lan", admin);
  const group_id = await admin.createGroup("Tea", member);
  await admin.publishTexts({ group_id }, ["First"]);
  for (const name of createTexts("Tea", 20))
    await admin.callApi("PATCH", `/v1/groups/${group_id}`, { name });
  await admin.publishTexts({ group_id }, createTexts("Message", 10));
  await member.waitForEntries(`group_id=${group_id}`, 11);
  await waitForGroup(member, group_id, { name: "Tea 19." });
  const page = await cluster.openApp(member);
  await page.route(
    "**/v1/profiles/*",
    (route) => void setTimeout(() => route.continue().catch(() => {}), 500),
  );
  const mark = page.waitForResponse(/v1\/unread\//);
  await followLinks(page, "Chats", "Tea");
  await mark;
  const hiddenCount = await page.locator("main").evaluate((main) => {
    const { bottom } = main.getBoundingClientRect();
    return [...main.querySelectorAll("article .text")].filter(
      (text) => text.getBoundingClientRect().bottom > bottom,
    ).length;
  });
  expect(hiddenCount).toBeGreaterThan(7);
  expect((await member.callApi("GET", `/v1/chats/${group_id}`)).unread_count).toBe(hiddenCount);
});

test("a page whose node was reinstalled says how to sign in", async ({ cluster }) => {
  const node = await cluster.startMember("Mei", await cluster.startNode("--relay"));
  const page = await cluster.openApp(node);
  await expect(page.locator("header .tag")).toHaveText("Up to date");
  await reinstallNode(node);
  await expect(page.getByText("This browser is not signed in")).toBeVisible();
  await expect(page.getByText("Up to date")).toHaveCount(0);
  await page.goto(`/#token=${node.endpoint.token}`);
  await expect(page.getByLabel("Your name")).toBeVisible();
});

test("the count of members omits invitees and mirrors", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const admin = await cluster.startMember("Mei", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const groupId = await admin.createGroup("Tea");
  const invitee = await cluster.startMember("Lan", relay);
  const invitation = await admin.callApi("POST", `/v1/groups/${groupId}/members`, {
    user_id: invitee.userId,
  });
  const page = await cluster.openApp(admin);
  await page.goto(`/#/members/${groupId}`);
  await expect(page.getByText("Members: 1 · Invited: 1")).toBeVisible();
  await invitee.callApi("POST", "/v1/groups/join", invitation);
  await expect(page.getByText("Members: 2", { exact: true })).toBeVisible();
});

test("the invitee of a direct chat without a mirror writes while the inviter is away", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const [inviter, invitee] = [
    await cluster.startMember("Mei", relay),
    await cluster.startMember("Lan", relay),
  ];
  const { group_id } = await inviter.callApi("POST", "/v1/groups/direct", {
    user_id: invitee.userId,
  });
  await waitForGroup(invitee, group_id, { state: "invited" });
  await inviter.stop();
  const page = await cluster.openApp(invitee, "zh-CN");
  await page.setViewportSize({ width: 360, height: 740 });
  await followLinks(page, "聊天");
  await clickButton(page, "接受");
  await page.locator("footer .notice").waitFor();
  await page.screenshot({ path: "test-results/screenshots/direct-joining.png" });
  await clickButton(page, "发消息");
  await submitComposer(page, "你好");
  await page.locator("main .notice button").click();
  await completeDialog(page);
  await expect(page.locator("main .notice")).toHaveCount(0);
  await invitee.stop();
  await inviter.start();
  await inviter.waitForEntries(`group_id=${group_id}`, 1);
});

test("ending a request to join says that admins may still see it", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const { code } = await admin.callApi("POST", `/v1/groups/${await admin.createGroup("Tea")}/link`);
  const page = await cluster.openApp(await cluster.startMember("Lan", admin));
  await followLinks(page, "Chats");
  await submitDialog(page, "Enter code", { "Invite code": code });
  await clickButton(page, "Stop waiting");
  await expect(page.locator("dialog")).toContainText("Admins may still see your request");
  await completeDialog(page);
  await expect(page.getByText("You asked to join")).toHaveCount(0);
});

test("a former member sees no roster", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const member = await cluster.startMember("Lan", admin);
  const groupId = await admin.createGroup("Tea", member);
  const page = await cluster.openApp(member);
  await page.goto(`/#/members/${groupId}`);
  await expect(page.locator(".item")).toHaveCount(2);
  await member.callApi("POST", `/v1/groups/${groupId}/leave`);
  await expect(page.getByText("You left this group")).toBeVisible();
  await expect(page.locator(".item")).toHaveCount(0);
});

test("an admin is told that the relay stopped mirroring a chat", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const admin = await cluster.startMember("Mei", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const groupId = await admin.createGroup("Tea");
  await waitForGroup(relay, groupId, { state: "member" });
  await relay.callApi("POST", `/v1/groups/${groupId}/leave`);
  const page = await cluster.openApp(admin);
  await followLinks(page, "Chats", "Tea");
  await expect(page.getByText("declined or stopped holding this chat")).toBeVisible();
  await page.goto("/#/network");
  await expect(page.getByText("Chats of yours that no relay holds: 1")).toBeVisible();
});

test("accepting a reinstalled relay's key also moves the default mirror", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const admin = await cluster.startMember("Mei", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [relay.userId] });
  const page = await cluster.openApp(admin);
  await followLinks(page, "Up to date");
  await reinstallNode(relay);
  await expect(page.getByText("becomes the mirror")).toBeVisible();
  await clickButton(page, "Accept the new key");
  await expect
    .poll(() => admin.callApi("GET", "/v1/default-mirrors"))
    .toMatchObject({ mirror_ids: [relay.userId] });
  await followLinks(page, "Chats");
  await submitDialog(page, "New group", { "Group name": "Tea" });
  await expect
    .poll(() => admin.callApi("GET", "/v1/groups"))
    .toMatchObject({ groups: [{ mirror_ids: [relay.userId] }] });
});

test("a default mirror that this device has never reached leads to a prompt once the user administers a chat", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const formerId = relay.userId;
  await reinstallNode(relay);
  const admin = await cluster.startMember("Mei", relay);
  await admin.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [formerId] });
  const page = await cluster.openApp(admin, "zh-CN");
  await page.setViewportSize({ width: 360, height: 740 });
  const moveButton = page.locator("main .notice button");
  await page.goto("/#/network");
  await expect(moveButton).toBeVisible();
  await page.goto("/#/chats");
  await page.waitForResponse(/v1\/mirrors/);
  await page.waitForTimeout(1000);
  await expect(page.locator(".notice")).toHaveCount(0);
  await admin.createGroup("Tea");
  await expect(moveButton).toBeVisible();
  await page.screenshot({ path: "test-results/screenshots/mirror-unreachable.png" });
  await moveButton.click();
  await expect
    .poll(() => admin.callApi("GET", "/v1/default-mirrors"))
    .toMatchObject({
      mirror_ids: [relay.userId],
    });
});

test("the review describes a profile, a direct chat and content of any type", async ({
  cluster,
}) => {
  const primary = await cluster.startMember("Mei");
  const partner = await cluster.startMember("Lan", primary);
  await primary.followUser(partner);
  await primary.waitForProfiles(partner);
  const { group_id } = await primary.callApi("POST", "/v1/groups/direct", {
    user_id: partner.userId,
  });
  const { device, path } = await linkDevice(cluster, primary);
  await waitForGroup(device, group_id, { state: "member" });
  await primary.stop();
  await device.publishEntry("profile", { name: "Meimei" });
  await device.publishEntry("posts", { text: "Late post", name: { toString: 0 } });
  await device.callApi("POST", `/v1/groups/${group_id}/leave`);
  await device.stop();
  await primary.start();
  await primary.callApi("DELETE", path);
  await device.start();
  const page = await cluster.openApp(primary);
  await followLinks(page, "Settings", "Devices");
  for (const hasText of ["Late post", "with the name “Meimei”", /Left the chat.*Lan/])
    await expect(page.getByRole("article").filter({ hasText })).toHaveCount(1);
});

test("a revoked device does not offer to leave a chat", async ({ cluster }) => {
  const primary = await cluster.startMember("Mei");
  const groupId = await primary.createGroup("Tea");
  const { device, path } = await linkDevice(cluster, primary);
  await waitForGroup(device, groupId, { state: "member" });
  const page = await cluster.openApp(device);
  await page.goto(`/#/members/${groupId}`);
  const button = page.getByRole("button", { name: "Leave" });
  await expect(button).toHaveText(["Leave", "Leave and delete"]);
  await primary.callApi("DELETE", path);
  await expect(page.locator("header .tag")).toHaveText("Revoked");
  await expect(button).toHaveCount(0);
});

test("a native member's link opens the profile after a sign-up in the relay's app", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay", `--web-listen=127.0.0.1:${await reservePort()}`);
  const member = await cluster.startMember("Mei", relay);
  await expect.poll(() => member.callApi("GET", "/v1/mirrors")).toMatchObject({ suggested: [{}] });
  const page = await cluster.openApp(member);
  await followLinks(page, "Settings");
  await clickButton(page, "Share link");
  const link = await page.locator("dialog code").innerText();
  expect(link).toBe(
    `${(await relay.callApi("GET", "/v1/status")).browser_app_url}/#/users/${member.userId}`,
  );
  await page.goto(link);
  await page.locator(".host-notice button").click();
  await page.getByLabel("Your name").fill("Lan");
  await clickButton(page, "Continue");
  await clickButton(page, "Allow");
  await followLinks(page, "Not now");
  await expect(page.locator(".card strong")).toHaveText("Mei");
});

test("the first start survives a change of language, and reports a wrong port", async ({
  cluster,
}) => {
  const relay = await cluster.startNode("--relay");
  const node = await cluster.startNode();
  const page = await cluster.openApp(node, "zh-CN");
  await page.getByLabel("你的名字").fill("Mei");
  await clickButton(page, "继续");
  await page.getByLabel("地址").waitFor();
  await clickButton(page, "English");
  await page.getByLabel("Address").fill(`127.0.0.1:${await reservePort()}`);
  await clickButton(page, "Connect");
  await expect(page.getByRole("alert")).toContainText("not running at this port");
  await page.getByLabel("Address").fill(relay.endpoint.listen);
  await clickButton(page, "Connect");
  await clickButton(page, "Allow");
  await expect(page.getByRole("listitem")).toHaveCount(12);
  expect((await node.callApi("GET", "/v1/status")).peers).toHaveLength(1);
});

test("a direct chat shows the other user's id, and its declined invitation", async ({
  cluster,
}) => {
  const inviter = await cluster.startMember("Mei");
  const invitee = await cluster.startMember("Lan", inviter);
  const { group_id } = await inviter.callApi("POST", "/v1/groups/direct", {
    user_id: invitee.userId,
  });
  await waitForGroup(invitee, group_id, { state: "invited" });
  await invitee.callApi("POST", `/v1/groups/${group_id}/decline`);
  const page = await cluster.openApp(inviter);
  await followLinks(page, "Chats", invitee.userId.slice(0, 8));
  await expect(page.locator("header .user-id")).toHaveText(invitee.userId.slice(0, 8));
  const inviteePage = await cluster.openApp(invitee);
  await inviteePage.goto(`/#/groups/${group_id}`);
  await expect(inviteePage.getByText("declined its invitation")).toBeVisible();
});

test("a cancelled invitation and a block are described", async ({ cluster }) => {
  const admin = await cluster.startMember("Mei");
  const invitee = await cluster.startMember("Lan", admin);
  const group_id = await admin.createGroup("Tea");
  await admin.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: invitee.userId });
  await waitForGroup(invitee, group_id, { state: "invited" });
  await admin.callApi("DELETE", `/v1/groups/${group_id}/members/${invitee.userId}`);
  const page = await cluster.openApp(invitee);
  await followLinks(page, "Chats");
  await clickButton(page, "Accept");
  await expect(page.getByText("your invitation was cancelled")).toBeVisible();
  await page.goto(`/#/users/${admin.userId}`);
  await clickButton(page, "Block");
  await expect(page.locator("dialog")).toContainText("You stop following them");
});

test("a slow acceptance leaves the user on the screen that was opened meanwhile", async ({
  cluster,
}) => {
  const admin = await cluster.startMember("Mei");
  const invitee = await cluster.startMember("Lan", admin);
  const group_id = await admin.createGroup("Tea");
  await admin.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: invitee.userId });
  await waitForGroup(invitee, group_id, { state: "invited" });
  const page = await cluster.openApp(invitee);
  await page.route("**/v1/groups/join", async (route) => {
    await followLinks(page, "Settings");
    await route.continue();
  });
  await followLinks(page, "Chats");
  await clickButton(page, "Accept");
  await waitForGroup(invitee, group_id, { state: "member" });
  await page.waitForTimeout(3000);
  await expect(page).toHaveURL(/#\/settings$/, { timeout: 1000 });
});

test("a post gets its date at midnight", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  await node.publishEntry("posts", { text: "Good night" });
  const page = await cluster.openApp(node);
  const time = page.locator("article a p.muted");
  await time.waitFor();
  await page.clock.setFixedTime(Date.now() + 86_400_000);
  await expect(time).toHaveText(/[A-Z][a-z]+ \d+/);
});

test("the network screen names the user of an unverified head", async ({ cluster }) => {
  const meiNode = await cluster.startMember("Mei");
  const page = await cluster.openApp(meiNode);
  const json = { heads: [{ author: meiNode.userId, sequence: 2 }], next: null };
  await page.route("**/v1/forks/unverified?*", (route) => route.fulfill({ json }));
  await page.goto("/#/network");
  await expect(page.locator(".card", { hasText: "Unverified:" })).toContainText("Mei");
});

test("a catch-up shows its progress and marks the incomplete chats", async ({ cluster }) => {
  const node = await cluster.startMember("Mei");
  const createGroup = (/** @type {string} */ name) => node.callApi("POST", "/v1/groups", { name });
  const [{ group_id }] = [await createGroup("Harvest"), await createGroup("Market")];
  const peerNode = await cluster.startNode();
  await node.callApi("POST", "/v1/peers", { address: peerNode.endpoint.listen });
  const page = await cluster.openApp(node);
  await page.route("**/v1/status*", async (route) => {
    const catch_up = {
      fetched_bytes: 100_000,
      remaining_bytes: 300_000,
      remaining_s: 180,
      incomplete_group_ids: [group_id],
    };
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), catch_up } });
  });
  await page.goto("/#/chats");
  await page.reload();
  await expect(page.getByText("Syncing: 25%, about 3 min")).toBeVisible();
  await expect(page.locator("a.card", { hasText: "Incomplete" })).toHaveText(/Harvest/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
