import { join } from "node:path";
import { firefox } from "@playwright/test";
import { BROWSERS } from "../playwright.config.js";
import { callPageApi } from "./browser-device.js";
import { clickButton, expect, test } from "./fixtures.js";
import { MockPushService } from "./push-service.js";

const launchOptions = BROWSERS.firefox?.launchOptions;

/**
 * Only Firefox can be given another push service.
 * @param {string} profileDirectory
 * @param {MockPushService} service
 */
function launchFirefox(profileDirectory, service) {
  return firefox.launchPersistentContext(profileDirectory, {
    ...launchOptions,
    locale: "en-GB",
    firefoxUserPrefs: {
      ...launchOptions?.firefoxUserPrefs,
      "alerts.useSystemBackend": false,
      "dom.push.connection.enabled": true,
      "dom.push.serverURL": service.origin.replace("http", "ws"),
      "dom.push.testing.allowInsecureServerURL": true,
      "dom.push.testing.ignorePermission": true,
      "network.manage-offline-status": false,
      "permissions.default.desktop-notification": 1,
    },
  });
}

/** @param {import("@playwright/test").Page} page */
function listNotifications(page) {
  return page.evaluate(async () => {
    const notifications = await (await navigator.serviceWorker.ready).getNotifications();
    return notifications.map(({ title, body }) => `${title}: ${body}`);
  });
}

test("a push shows a notification while no page of the app is open", async ({ cluster }) => {
  test.skip(!launchOptions?.executablePath, "Firefox is not installed");
  const service = new MockPushService();
  await service.start();
  cluster.hasBrowserHost = true;
  const relay = await cluster.startNode("--relay", `--push-origin=${service.origin}`);
  cluster.hasBrowserHost = false;
  const lanNode = await cluster.startMember("Lan", relay);
  const url = `http://127.0.0.1:${relay.webPort}`;
  const context = await launchFirefox(join(cluster.directory, "firefox"), service);
  try {
    await context.newPage();
    let page = await context.newPage();
    await page.goto(url);
    await expect(page.locator("html")).toHaveAttribute("data-host", "browser");
    /** @type {import("./fixtures.js").TestNode["callApi"]} */
    const callApi = (method, path, body) => callPageApi(page, method, path, body);
    await callApi("POST", "/v1/entries", { purpose: "profile", content: { name: "Mei" } });
    await callApi("DELETE", "/v1/recovery-phrase");
    const { user_id: userId } = await callApi("GET", "/v1/status");
    const group_id = await lanNode.createGroup("Tea", /** @type {any} */ ({ userId, callApi }));
    await lanNode.callApi("POST", `/v1/groups/${group_id}/mirrors`, { user_id: relay.userId });
    await page.goto("about:blank");
    await page.goto(`${url}/#/alerts`);
    await clickButton(page, "Turn on push");
    await expect(page.getByText("1 of 1 unmuted chats")).toBeVisible();
    await page.close();

    await lanNode.publishTexts({ group_id }, ["The bridge is open"]);
    await expect.poll(() => service.deliveryCount).toBe(1);
    expect(service.bodyLengths).toEqual([0]);
    // This document has the app's origin and none of its scripts.
    page = await context.newPage();
    await page.goto(`${url}/app/js/ui.js`);
    await expect.poll(() => listNotifications(page)).toEqual(["Shardfeed: 新消息 · New message"]);

    await page.goto(`${url}/#/alerts`);
    await clickButton(page, "Turn off push");
    await expect.poll(() => service.keys.size).toBe(0);
    await expect
      .poll(() => listNotifications(page))
      .not.toContain("Shardfeed: 新消息 · New message");
  } finally {
    await context.close();
    service.stop();
  }
});
