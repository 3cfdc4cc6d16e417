import { execFileSync } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { join } from "node:path";
import { firefox } from "@playwright/test";
import { BROWSERS } from "../playwright.config.js";
import { callPageApi, reservePort } from "./browser-device.js";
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

    // The opened app fetches the message, and replaces the push by the chat's alert.
    await page.addInitScript("document.hasFocus = () => false");
    await page.goto(`${url}/#/alerts`);
    await expect.poll(() => listNotifications(page)).toEqual(["Tea: Lan: The bridge is open"]);
    await callApi("DELETE", `/v1/unread/${group_id}`);
    await expect.poll(() => listNotifications(page)).toEqual([]);
    await clickButton(page, "Turn off push");
    await expect.poll(() => service.keys.size).toBe(0);
  } finally {
    await context.close();
    service.stop();
  }
});

/**
 * Starts an HTTPS server with a new self-signed certificate, and counts its requests and failed handshakes.
 * @param {string} pathPrefix Of the certificate's and the key's file.
 */
async function startTlsService(pathPrefix) {
  const [certificatePath, keyPath] = [`${pathPrefix}.crt`, `${pathPrefix}.key`];
  const options =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=push " +
    "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
  execFileSync("openssl", [...options.split(" "), "-out", certificatePath, "-keyout", keyPath], {
    stdio: "pipe",
  });
  const counts = { requestCount: 0, failureCount: 0 };
  const files = { cert: readFileSync(certificatePath), key: readFileSync(keyPath) };
  const server = createServer(files, (_, response) => {
    counts.requestCount += 1;
    response.writeHead(201, { connection: "close" }).end();
  }).on("tlsClientError", () => {
    counts.failureCount += 1;
  });
  const port = await reservePort();
  await once(server.unref().listen(port, "127.0.0.1"), "listening");
  return { origin: `https://127.0.0.1:${port}`, certificatePath, counts };
}

/** @param {string} origin */
function createSubscription(origin) {
  const { privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const { d, x = "", y = "" } = privateKey.export({ format: "jwk" });
  const point = Buffer.concat([
    Buffer.of(4),
    ...[x, y].map((part) => Buffer.from(part, "base64url")),
  ]);
  return { endpoint: `${origin}/device`, private_key: d, public_key: point.toString("base64url") };
}

test("a relay posts by HTTPS only to a service whose certificate the system trusts", async ({
  cluster,
}) => {
  const services = await Promise.all(
    ["trusted", "untrusted"].map((name) => startTlsService(join(cluster.directory, name))),
  );
  const [trusted, untrusted] = services;
  const environment = process.env;
  process.env = { ...environment, SSL_CERT_FILE: trusted.certificatePath };
  const relay = await cluster
    .startNode("--relay", ...services.map(({ origin }) => `--push-origin=${origin}`))
    .finally(() => {
      process.env = environment;
    });
  const lanNode = await cluster.startMember("Lan", relay);
  const readers = [await cluster.startMember("Mei", relay), await cluster.startMember("Bo", relay)];
  const group_id = await lanNode.createGroup("Tea", ...readers);
  await lanNode.callApi("POST", `/v1/groups/${group_id}/mirrors`, { user_id: relay.userId });
  for (const [index, reader] of readers.entries()) {
    await reader.callApi("PUT", "/v1/alerts/push", createSubscription(services[index].origin));
    await expect
      .poll(() => reader.callApi("GET", "/v1/alerts/push"))
      .toMatchObject({ covered_chat_count: 1 });
  }
  await lanNode.publishTexts({ group_id }, ["Rain"]);
  await expect.poll(() => trusted.counts).toEqual({ requestCount: 1, failureCount: 0 });
  await expect.poll(() => untrusted.counts).toEqual({ requestCount: 0, failureCount: 1 });
});
