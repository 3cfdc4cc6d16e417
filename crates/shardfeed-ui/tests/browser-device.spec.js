/** What only a browser device meets: kills, tabs, cleared data, updates and a missing network. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { BrowserDevice, callPageApi, reservePort } from "./browser-device.js";
import { clickButton, test as clusterTest, expect } from "./fixtures.js";

const KILL_COUNT = Number(process.env.KILL_COUNT ?? 12);
const WRITER_COUNT = 4;

/** @typedef {Pick<import("./fixtures.js").TestNode, "callApi">} ApiCaller */
/** @typedef {{relay: import("./fixtures.js").TestNode, device: BrowserDevice}} Fixtures */

/** @type {import("@playwright/test").Fixtures<Fixtures, {}, {cluster: any}>} */
const fixtures = {
  async relay({ cluster }, use) {
    await use(await cluster.startNode("--relay", `--web-listen=127.0.0.1:${await reservePort()}`));
  },
  async device({ cluster, relay }, use) {
    const { browser_app_url } = await relay.callApi("GET", "/v1/status");
    const device = new BrowserDevice(join(cluster.directory, "profile"), browser_app_url);
    await device.start();
    await use(device);
    await device.stop();
  },
};
const test = clusterTest.extend(fixtures);

/**
 * @param {ApiCaller} node
 * @param {string} query
 * @returns {Promise<any[]>}
 */
async function listEntries(node, query = "purpose=posts") {
  const entries = [];
  for (let after = ""; ;) {
    const page = await node.callApi("GET", `/v1/entries?${query}&limit=1000${after}`);
    entries.push(...page.entries);
    if (!page.next) return entries;
    after = `&after=${page.next}`;
  }
}

/**
 * @param {ApiCaller} node
 * @param {string[]} expected
 * @param {string} [query]
 */
function waitForTexts(node, expected, query) {
  const listTexts = async () => (await listEntries(node, query)).map((entry) => entry.content.text);
  return expect.poll(async () => (await listTexts()).sort()).toEqual([...expected].sort());
}

/**
 * @param {ApiCaller} node
 * @param {string} text
 */
function publishPost(node, text) {
  return node.callApi("POST", "/v1/entries", { purpose: "posts", content: { text } });
}

/**
 * Links or recovers a new device while its app is starting. That app may reload for the other account, so
 * it is in a second tab, and the test's calls use the first one.
 * @param {BrowserDevice} device
 * @param {object} body
 */
async function joinAccount(device, body) {
  await expect(device.page.getByLabel("Your name")).toBeVisible();
  const startingPage = await device.openTab();
  await device.callApi("POST", "/v1/devices/join", body);
  await expect(startingPage.locator("nav").or(startingPage.getByLabel("Your name"))).toBeVisible();
}

/**
 * Writes from `page` until it ends. Ids reach `acknowledged` only after their response.
 * @param {import("@playwright/test").Page} page
 * @param {Set<string>} acknowledged
 */
async function startWriters(page, acknowledged) {
  await page.exposeFunction("recordEntry", (/** @type {string} */ id) => void acknowledged.add(id));
  await page.evaluate((writerCount) => {
    const writeEntries = async () => {
      for (;;) {
        const content = { text: "x".repeat(Math.random() * 3000) };
        const body = JSON.stringify({ purpose: "posts", content });
        const response = await fetch("/v1/entries", { method: "POST", body }).catch(() => null);
        const entry = await response?.json().catch(() => null);
        if (entry?.entry_id) /** @type {any} */ (globalThis).recordEntry(entry.entry_id);
      }
    };
    for (let index = 0; index < writerCount; index++) writeEntries();
  }, WRITER_COUNT);
}

/**
 * Checks P1, P2 and P4 for the posts of `device`.
 * @param {BrowserDevice} device
 * @param {ApiCaller} relay
 * @param {Set<string>} acknowledged
 * @param {number} startCount The number of starts that wrote, each of which may begin one log.
 */
async function checkHistory(device, relay, acknowledged, startCount) {
  const query = `purpose=posts&author=${device.userId}`;
  const entries = await listEntries(device, query);
  const storedIds = new Set(entries.map((entry) => entry.entry_id));
  expect([...acknowledged].filter((id) => !storedIds.has(id))).toEqual([]);
  const logIds = new Set(entries.map((entry) => entry.log_id));
  expect(logIds.size).toBeLessThanOrEqual(startCount);
  for (const logId of logIds) {
    const log = entries.filter((entry) => entry.log_id === logId);
    expect(log.map((entry) => entry.sequence)).toEqual(log.map((_, index) => index + 1));
  }
  await expect
    .poll(async () => new Set((await listEntries(relay, query)).map((entry) => entry.entry_id)))
    .toEqual(storedIds);
  for (const node of [device, relay]) {
    expect((await node.callApi("GET", "/v1/forks")).forks).toEqual([]);
  }
  await device.callApi("POST", "/v1/storage/check");
}

/**
 * Sets up enough of a profile that the app skips its first-run screens.
 * @param {BrowserDevice} device
 */
async function completeFirstRun(device) {
  await device.callApi("POST", "/v1/entries", { purpose: "profile", content: { name: "Mei" } });
  await device.callApi("DELETE", "/v1/recovery-phrase");
}

test("acknowledged entries survive killing the browser under load", async ({
  cluster,
  relay,
  device,
}) => {
  test.setTimeout(60_000 + KILL_COUNT * 30_000);
  const author = await cluster.startMember("Jun", relay);
  await device.callApi("PUT", `/v1/follows/${author.userId}`, {});
  const { userId } = device;
  /** @type {Set<string>} */
  const acknowledged = new Set();
  for (let round = 0; round < KILL_COUNT; round++) {
    // Without the relay, a lost entry could not come back from it.
    const isOffline = round % 2 === 1;
    const entries = Array.from({ length: 300 }, () => ({ purpose: "likes", content: { round } }));
    await author.callApi("POST", "/v1/entries/batch", { entries });
    await device.waitUntilInstalled();
    const previousCount = acknowledged.size;
    if (isOffline) await relay.stop();
    await startWriters(device.page, acknowledged);
    await expect.poll(() => acknowledged.size, { intervals: [10] }).toBeGreaterThan(previousCount);
    await new Promise((resolve) => setTimeout(resolve, Math.random() * 1000));
    await device.kill();
    await device.start();
    expect(device.userId).toBe(userId);
    const storedIds = new Set((await listEntries(device)).map((entry) => entry.entry_id));
    expect([...acknowledged].filter((id) => !storedIds.has(id))).toEqual([]);
    if (isOffline) await relay.start();
  }
  await checkHistory(device, relay, acknowledged, KILL_COUNT);
  await expect
    .poll(async () => (await listEntries(device, "purpose=likes")).length)
    .toBe(KILL_COUNT * 300);
  console.log(`${acknowledged.size} acknowledged entries survived ${KILL_COUNT} kills`);
});

test("a browser that syncs before it writes keeps one log across kills", async ({
  relay,
  device,
}) => {
  /** @type {Set<string>} */
  const acknowledged = new Set();
  for (let round = 0; round < 4; round++) {
    await device.waitUntilInstalled();
    await expect
      .poll(async () => (await device.callApi("GET", "/v1/status")).peers)
      .toMatchObject([{ synced: true }]);
    const previousCount = acknowledged.size;
    await startWriters(device.page, acknowledged);
    await expect.poll(() => acknowledged.size).toBeGreaterThan(previousCount + WRITER_COUNT);
    await device.kill();
    await device.start();
  }
  await checkHistory(device, relay, acknowledged, 1);
});

test("tabs share one node and hand it over without a fork", async ({ relay, device }) => {
  /** @type {Set<string>} */
  const acknowledged = new Set();
  await startWriters(device.page, acknowledged);
  for (let round = 0; round < 5; round++) {
    const tab = await device.openTab();
    expect((await callPageApi(tab, "GET", "/v1/status")).user_id).toBe(device.userId);
    await startWriters(tab, acknowledged);
    await device.page.close();
    device.page = tab;
    const previousCount = acknowledged.size;
    await expect.poll(() => acknowledged.size).toBeGreaterThan(previousCount + 2 * WRITER_COUNT);
  }
  const lastTab = await device.openTab();
  await device.page.close();
  device.page = lastTab;
  await checkHistory(device, relay, acknowledged, 6);
});

test("a send survives the closing of the tab that runs the node", async ({ relay, device }) => {
  await completeFirstRun(device);
  const tab = await device.openTab();
  await tab.getByRole("textbox").fill("Sent during the takeover");
  const [worker] = device.page.workers();
  // The node publishes the post, and its response never reaches the page.
  await worker.evaluate(
    () => Object.assign(BroadcastChannel.prototype, { postMessage() {} }) && null,
  );
  await clickButton(tab, "Post");
  await waitForTexts(relay, ["Sent during the takeover"]);
  await device.page.close();
  device.page = tab;
  await expect(tab.getByRole("textbox")).toHaveValue("");
  await expect(tab.locator(".toast")).toHaveCount(0);
  await waitForTexts(device, ["Sent during the takeover"]);
});

test("a post whose tab closed before the response is no draft, and is not doubled", async ({
  relay,
  device,
}) => {
  await completeFirstRun(device);
  await device.loadApp(device.page);
  await device.page.getByRole("textbox").fill("Sent while closing");
  const [worker] = device.page.workers();
  await worker.evaluate(
    () => Object.assign(BroadcastChannel.prototype, { postMessage() {} }) && null,
  );
  await clickButton(device.page, "Post");
  await waitForTexts(relay, ["Sent while closing"]);
  await device.page.close();
  device.page = await device.openTab();
  await expect(device.page.getByRole("textbox")).toHaveValue("");
  await waitForTexts(device, ["Sent while closing"]);
});

test("a frozen tab passes the event stream on", async ({ device }) => {
  await completeFirstRun(device);
  await (await device.loadApp(device.page)).getByRole("textbox").waitFor();
  const findHolder = () =>
    device.page.evaluate(
      async () =>
        (await navigator.locks.query()).held?.find(({ name }) => name === "shardfeed.events")
          ?.clientId,
    );
  await expect.poll(findHolder).toBeDefined();
  const firstHolder = await findHolder();
  const tab = await device.openTab();
  await expect.poll(findHolder).not.toBe(firstHolder);
  await tab.evaluate(() => document.dispatchEvent(new Event("freeze")));
  await expect.poll(findHolder).toBe(firstHolder);
});

test("the app opens and writes without a network, then catches up", async ({
  cluster,
  relay,
  device,
}) => {
  const author = await cluster.startMember("Jun", relay);
  await device.callApi("PUT", `/v1/follows/${author.userId}`, {});
  await completeFirstRun(device);
  await device.waitUntilInstalled();
  await device.stop();
  await relay.stop();
  await device.start();
  await device.page.locator("main").waitFor();
  await publishPost(device, "written offline");
  await publishPost(author, "桥通了");
  await relay.start();
  await waitForTexts(relay, ["written offline", "桥通了"]);
  await expect(device.page.getByText("桥通了")).toBeVisible();
  const { entries } = await device.callApi("GET", `/v1/search?q=${encodeURIComponent("通了")}`);
  expect(entries).toHaveLength(1);
});

test("a group's messages and files travel both ways, and files survive a kill", async ({
  cluster,
  relay,
  device,
}) => {
  const member = await cluster.startMember("Jun", relay);
  const { group_id } = await member.callApi("POST", "/v1/groups", { name: "Tea" });
  await member.callApi("POST", `/v1/groups/${group_id}/members`, { user_id: device.userId });
  await expect(() => device.callApi("POST", "/v1/groups/join", { group_id })).toPass();
  await expect
    .poll(async () => (await device.callApi("GET", `/v1/groups/${group_id}`)).state)
    .toBe("member");
  const content = Array.from({ length: 400_000 }, (_, index) => index).join();
  const { blob_id } = await device.page.evaluate(
    async ({ path, content }) =>
      (await fetch(path, { method: "POST", body: new Blob([content]) })).json(),
    { path: `/v1/blobs?group_id=${group_id}`, content },
  );
  await device.callApi("POST", "/v1/entries", {
    group_id,
    content: { text: "list", attachments: [{ blob_id }] },
  });
  await device.kill();
  await device.start();
  await waitForTexts(member, ["list"], `group_id=${group_id}`);
  // The search for a file's holder has a timeout, which must not include the device's start.
  await expect
    .poll(async () => (await device.callApi("GET", "/v1/status")).peers)
    .toMatchObject([{ synced: true }]);

  const { url, token } = member.endpoint;
  const headers = { authorization: `Bearer ${token}` };
  const copy = await (await fetch(`${url}/v1/blobs/${blob_id}`, { headers })).text();
  expect(copy === content).toBe(true);
  const upload = await fetch(`${url}/v1/blobs?group_id=${group_id}`, {
    method: "POST",
    headers,
    body: `${content}!`,
  });
  const path = `/v1/blobs/${(await upload.json()).blob_id}`;
  const reply = await device.page.evaluate(async (path) => (await fetch(path)).text(), path);
  expect(reply === `${content}!`).toBe(true);
});

test("cleared site data is a wiped device that recovers by phrase", async ({ relay, device }) => {
  const { phrase } = await device.callApi("GET", "/v1/recovery-phrase");
  await publishPost(device, "before");
  await waitForTexts(relay, ["before"]);
  await device.page.goto("about:blank");
  const session = await device.context.newCDPSession(device.page);
  await session.send("Storage.clearDataForOrigin", { origin: device.url, storageTypes: "all" });
  device.page = await device.openTab();
  expect((await device.callApi("GET", "/v1/status")).user_id).not.toBe(device.userId);
  await joinAccount(device, { phrase });
  await expect(() => publishPost(device, "after")).toPass();
  for (const node of [device, relay])
    await waitForTexts(node, ["before", "after"], `purpose=posts&author=${device.userId}`);
});

test("a browser device links to a native one", async ({ cluster, relay, device }) => {
  const primary = await cluster.startMember("Jun", relay);
  await publishPost(primary, "from the laptop");
  const { code } = await primary.callApi("POST", "/v1/devices/link-codes");
  await joinAccount(device, { code });
  await expect(() => publishPost(device, "from the phone")).toPass();
  for (const node of [device, primary])
    await waitForTexts(node, ["from the laptop", "from the phone"]);
});

test("the user is told once that storage is not persistent", async ({ device }) => {
  const notice = device.page.locator(".host-notice");
  await expect(notice).toContainText("may delete");
  await notice.getByRole("button").click();
  await device.loadApp(device.page);
  await device.callApi("GET", "/v1/status");
  await expect(notice).toHaveCount(0);
});

test("an update applies whole, and only once no other tab runs the old release", async ({
  cluster,
  device,
}) => {
  // The proxy turns the relay's files into another release by changing the version in them.
  let suffix = "";
  const proxy = createServer((incoming, outgoing) => {
    request(device.url + incoming.url, async (response) => {
      const version = response.headers.etag?.split('"')[1] ?? "none";
      const text = Buffer.concat(await response.toArray()).toString("latin1");
      const headers = {
        "content-type": response.headers["content-type"] ?? "",
        etag: `"${version}${suffix}"`,
      };
      outgoing
        .writeHead(response.statusCode ?? 500, headers)
        .end(text.replaceAll(version, version + suffix), "latin1");
    }).end();
  }).listen(await reservePort(), "127.0.0.1");
  await once(proxy, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
  const phone = new BrowserDevice(join(cluster.directory, "phone"), `http://127.0.0.1:${port}`);
  /** @param {import("@playwright/test").Page} page */
  const isUpdated = (page) =>
    page.evaluate(
      async (url) => (await import(url)).READY_CHANNEL.includes("-new"),
      "/host/channels.js",
    );
  await phone.start();
  await publishPost(phone, "old release");
  await phone.waitUntilInstalled();

  suffix = "-new";
  const secondTab = await phone.openTab();
  const hasUpdate = async () => {
    const registration = await navigator.serviceWorker.ready;
    return (await registration.update()).waiting !== null;
  };
  await expect.poll(() => secondTab.evaluate(hasUpdate)).toBe(true);
  await phone.loadApp(secondTab);
  await callPageApi(secondTab, "GET", "/v1/status");
  expect([await isUpdated(phone.page), await isUpdated(secondTab)]).toEqual([false, false]);

  await secondTab.close();
  await phone.loadApp(phone.page);
  await expect(async () => expect(await isUpdated(phone.page)).toBe(true)).toPass();
  await waitForTexts(phone, ["old release"]);
  await phone.stop();
  proxy.close();
});

test("the public port has TLS, and no API", async ({ cluster }) => {
  const [certificate, key] = ["certificate.pem", "key.pem"].map((name) =>
    join(cluster.directory, name),
  );
  const options =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost";
  execFileSync("openssl", [...options.split(" "), "-out", certificate, "-keyout", key], {
    stdio: "ignore",
  });
  const relay = await cluster.startNode(
    "--relay",
    "--web-listen=127.0.0.1:0",
    `--tls-certificate=${certificate}`,
    `--tls-key=${key}`,
  );
  const url = (await relay.callApi("GET", "/v1/status")).browser_app_url;
  expect(url).toMatch(/^https:/);
  const phone = new BrowserDevice(join(cluster.directory, "phone"), url);
  await phone.start({ args: ["--ignore-certificate-errors"], ignoreHTTPSErrors: true });
  await publishPost(phone, "over TLS");
  await waitForTexts(relay, ["over TLS"]);
  const headers = { authorization: `Bearer ${relay.endpoint.token}` };
  for (const path of ["/v1/status", "/metrics", "/openapi.json"]) {
    expect((await phone.context.request.get(path, { headers })).status()).toBe(404);
  }
  await phone.stop();
});
