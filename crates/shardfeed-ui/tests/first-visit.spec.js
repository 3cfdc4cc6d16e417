/** What a phone meets when it first opens a relay's address. */

import { join } from "node:path";
import { BrowserDevice, ShapedProxy } from "./browser-device.js";
import {
  clickButton,
  expect,
  followLinks,
  PHONE_VIEWPORT,
  submitDialog,
  test,
} from "./fixtures.js";

const IPHONE_AGENT =
  "Mozilla/5.0 (iPhone; CPU iPhone OS 16_4 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148";

/** @type {import("./fixtures.js").TestNode} */
let relay;
/** @type {ShapedProxy} */
let proxy;
/** @type {BrowserDevice} */
let phone;

test.beforeEach(async ({ cluster }) => {
  relay = await cluster.startNode("--relay", "--web-listen=127.0.0.1:0");
  const { browser_app_url } = await relay.callApi("GET", "/v1/status");
  proxy = new ShapedProxy(Number(new URL(browser_app_url).port));
  await proxy.start();
  phone = new BrowserDevice(join(cluster.directory, "phone"), `http://localhost:${proxy.port}`);
});

test.afterEach(() => Promise.all([phone.stop(), proxy.stop()]));

/** @param {import("@playwright/test").BrowserContextOptions} options */
async function openPage(options = {}) {
  await phone.launchBrowser({ viewport: PHONE_VIEWPORT, ...options });
  phone.page = await phone.context.newPage();
  return phone.page;
}

/** @param {string} name */
function saveScreenshot(name) {
  return phone.page.screenshot({ path: `test-results/screenshots/${name}.png` });
}

function hasStore() {
  return phone.page.evaluate(
    async () => !(await (await navigator.storage.getDirectory()).keys().next()).done,
  );
}

test("a slow download shows its progress, and the storage notice covers nothing", async () => {
  const page = await openPage({ locale: "zh-CN" });
  proxy.bytesPerSecond = 400_000;
  await page.goto("/", { waitUntil: "commit" });
  await expect(page.getByText(/正在下载.* [1-8]\d%/)).toBeVisible();
  await saveScreenshot("download");
  await expect(page.getByText("连上中继站时才会收发")).toBeVisible();
  await saveScreenshot("welcome");
  await page.getByLabel("你的名字").fill("阿梅");
  await clickButton(page, "继续");
  await clickButton(page, "允许");
  await page.getByRole("listitem").first().waitFor();
  await saveScreenshot("storage-notice");
  const [notice, header] = await Promise.all(
    [".host-notice", "header"].map((selector) => page.locator(selector).boundingBox()),
  );
  expect(header?.y).toBeCloseTo(notice?.height ?? -1, 0);
  await expect(page.getByRole("navigation")).toBeInViewport({ ratio: 0.99 });
});

for (const isReloaded of [false, true]) {
  test(`a download that is cut resumes ${isReloaded ? "after a reload" : "by itself"}`, async () => {
    const page = await openPage();
    const engine = await fetch(`${phone.url}/host/engine_bg.wasm`, {
      headers: { "accept-encoding": "br" },
    });
    await engine.arrayBuffer();
    const engineBytes = Number(engine.headers.get("content-length"));
    proxy.bytesPerSecond = engineBytes / 8;
    await page.goto("/", { waitUntil: "commit" });
    await expect(page.getByText(/Downloading.* [7-9]\d%/)).toBeVisible();
    await proxy.stop();
    // Longer than the restarts of a worker that fails.
    await page.waitForTimeout(8000);
    if (isReloaded) await page.goto("about:blank");
    Object.assign(proxy, { bytesPerSecond: Infinity, downloadedBytes: 0 });
    await proxy.start();
    if (isReloaded) await page.goto("/");
    await expect(page.getByLabel("Your name")).toBeVisible();
    await phone.waitUntilInstalled();
    expect(proxy.downloadedBytes).toBeLessThan(0.7 * engineBytes);
  });
}

for (const path of ["/app/js/views/chats.js", "/host/engine.js"]) {
  test(`a page that could not download ${path} starts once the relay is back`, async () => {
    const page = await openPage();
    await phone.context.route(`**${path}`, (route) => route.abort());
    const probe = page.waitForRequest((request) => request.method() === "HEAD");
    await page.goto("/");
    await probe;
    await phone.context.unrouteAll();
    await expect(page.getByLabel("Your name")).toBeVisible();
  });
}

test("a share link reaches an iPhone's home-screen app, which shows it once", async ({
  cluster,
}) => {
  const author = await cluster.startMember("Mei", relay);
  const tab = await openPage({ userAgent: IPHONE_AGENT });
  await tab.goto(`/#/users/${author.userId}`);
  await expect(tab.getByRole("alert")).toContainText("home screen");
  const startUrl = await tab.evaluate(async () => {
    const { href } = /** @type {HTMLLinkElement} */ (document.querySelector("link[rel=manifest]"));
    return (await (await fetch(href)).json()).start_url ?? location.href;
  });
  await phone.context.addInitScript(() => Object.assign(navigator, { standalone: true }));
  const page = await phone.context.newPage();
  await page.goto(startUrl);
  await page.getByLabel("Your name").fill("Lan");
  await clickButton(page, "Continue");
  await clickButton(page, "Allow");
  await followLinks(page, "Not now");
  await expect(page.locator(".card strong")).toHaveText("Mei");
  await page.close();
  const nextPage = await phone.context.newPage();
  await nextPage.goto(startUrl);
  await expect(nextPage.locator(".composer")).toBeVisible();
});

test("a share link opens the profile after a recovery", async ({ cluster }) => {
  const author = await cluster.startMember("Mei", relay);
  const lost = await cluster.startNode("--peer", relay.endpoint.listen);
  await lost.publishEntry("profile", { name: "Lan" });
  await relay.waitForEntries("purpose=profile", 2);
  const { phrase } = await lost.callApi("GET", "/v1/recovery-phrase");
  const page = await openPage();
  await page.goto(`/#/users/${author.userId}`);
  await submitDialog(page, "I already have an account", { "Link code or recovery phrase": phrase });
  await expect(page.locator(".card strong")).toHaveText("Mei");
});

test("inside WeChat no key is made", async () => {
  const page = await openPage({
    locale: "zh-CN",
    userAgent: `${IPHONE_AGENT} MicroMessenger/8.0.50`,
  });
  await page.goto("/");
  await expect(page.getByRole("alert")).toContainText("在浏览器打开");
  await expect(page.getByRole("button")).toHaveCount(0);
  await saveScreenshot("wechat");
  expect(await hasStore()).toBe(false);
});

test("an iPhone installs first, and an account in its browser tab still opens", async () => {
  const page = await openPage({ locale: "zh-CN", userAgent: IPHONE_AGENT });
  await page.goto("/");
  await expect(page.getByRole("alert")).toContainText("请先把 Shardfeed 添加到主屏幕");
  await saveScreenshot("install-first");
  expect(await hasStore()).toBe(false);
  await clickButton(page, "仍在这个标签页里使用");
  await page.getByLabel("你的名字").waitFor();
  await page.reload();
  await expect(page.getByLabel("你的名字")).toBeVisible();
});

test("an iPhone's home-screen app starts at once", async () => {
  const page = await openPage({ userAgent: IPHONE_AGENT });
  await page.addInitScript(() => Object.assign(navigator, { standalone: true }));
  await page.goto("/");
  await expect(page.getByLabel("Your name")).toBeVisible();
});

test("an old browser gets a message and runs no module", async () => {
  const page = await openPage();
  await page.addInitScript(() => Object.assign(CSS, { supports: () => false }));
  await page.goto("/");
  await expect(page.getByText("This browser is too old")).toBeVisible();
  await expect(page.locator("script[type=module]")).toHaveCount(0);
  await saveScreenshot("old-browser");
});

test("a share link names the relay, and another relay's link opens in this app", async () => {
  const page = await phone.loadApp(await openPage());
  await page.getByLabel("Your name").fill("Mei");
  await clickButton(page, "Continue");
  await clickButton(page, "Allow");
  await followLinks(page, "Settings");
  await clickButton(page, "Share link");
  const route = `#/users/${(await phone.callApi("GET", "/v1/status")).user_id}`;
  await expect(page.locator("dialog code")).toHaveText(`${phone.url}/${route}`);
  await phone.callApi("POST", "/v1/entries", {
    purpose: "posts",
    content: { text: `https://west.example/${route}` },
  });
  await page.goto("/#/");
  await expect(page.locator(".text a")).toHaveAttribute("href", route);
});

test("a stale welcome tab does not rename a recovered account", async ({ cluster }) => {
  const lost = await cluster.startNode("--peer", relay.endpoint.listen);
  await lost.publishEntry("profile", { name: "Mei" });
  await relay.waitForEntries("purpose=profile", 1);
  const staleTab = await phone.loadApp(await openPage());
  await staleTab.getByLabel("Your name").fill("Typed earlier");
  const tab = await phone.openTab();
  const { phrase } = await lost.callApi("GET", "/v1/recovery-phrase");
  await submitDialog(tab, "I already have an account", { "Link code or recovery phrase": phrase });
  await clickButton(staleTab, "Continue");
  await followLinks(staleTab, "Settings");
  await expect(staleTab.locator(".card strong")).toHaveText("Mei");
});
