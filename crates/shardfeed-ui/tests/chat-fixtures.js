/** Opens chats in Chinese on a narrow phone. */

import { clickButton, expect } from "./fixtures.js";

/** @typedef {import("@playwright/test").Page} Page */
/** @typedef {import("./fixtures.js").TestNode} TestNode */

/**
 * @param {any} cluster
 * @param {TestNode} node
 * @param {string} hash
 * @returns {Promise<Page>}
 */
export async function openScreen(cluster, node, hash) {
  const page = await cluster.openApp(node);
  await page.setViewportSize({ width: 360, height: 740 });
  await page.evaluate((/** @type {string} */ hash) => {
    localStorage.setItem("shardfeed.language", "zh-CN");
    location.hash = hash;
  }, hash);
  await page.reload();
  await expect(page.locator("html")).toHaveAttribute("lang", "zh-CN");
  return page;
}

/**
 * With the project `browser-host`, `member` runs in the browser.
 * @param {any} cluster
 */
export async function createChat(cluster) {
  /** @type {TestNode} */
  const admin = await cluster.startMember("阿梅");
  /** @type {TestNode} */
  const member = await cluster.startMember("小兰", admin);
  const group_id = await admin.createGroup("茶农", member);
  const openChat = (/** @type {TestNode} */ node) =>
    openScreen(cluster, node, `#/groups/${group_id}`);
  return { admin, member, group_id, openChat };
}

/**
 * @param {Page} page
 * @param {string} text
 */
export function findMessage(page, text) {
  return page.getByRole("article").filter({ has: page.locator(".text", { hasText: text }) });
}

/**
 * @param {Page} page
 * @param {string} text The text of the message.
 * @param {string} command
 */
export async function selectCommand(page, text, command) {
  await clickButton(findMessage(page, text), "更多");
  await clickButton(page.getByRole("dialog"), command);
}

/** @param {Page} page */
export async function assertNoOverflow(page) {
  const countOverflow = (/** @type {Element} */ main) => main.scrollWidth - main.clientWidth;
  expect(await page.locator("main").evaluate(countOverflow)).toBe(0);
  expect(await page.locator("html").evaluate(countOverflow)).toBe(0);
}

/**
 * @param {Page} page
 * @param {string} name
 */
export async function saveScreenshot(page, name) {
  // In Firefox a screenshot inserts a style, which the app's policy refuses.
  if (page.context().browser()?.browserType().name() === "firefox") return;
  await page.screenshot({ path: `test-results/screenshots/chat-${name}.png` });
}
