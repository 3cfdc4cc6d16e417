/**
 * Black-box driver for the release binary and for its browser app in Chromium.
 *
 * Run scripts from the project's root after `npm ci`. The binary is target/release/shardfeed or
 * $SHARDFEED_BINARY, and the browser is /usr/bin/chromium or $CHROMIUM. Everything uses loopback.
 * At exit the driver kills its processes and removes SCRATCH.
 */

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readdirSync,
  readFileSync,
  rmSync,
  statfsSync,
  writeFileSync,
} from "node:fs";
import { createServer as createHttpServer, request } from "node:http";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const { chromium, firefox } = createRequire(join(process.cwd(), "package.json"))("playwright-core");

export { sleep };
export const SCRATCH = mkdtempSync(join(tmpdir(), "shardfeed-"));
export const IS_CONTROL = process.argv.includes("--control");
export const BINARY = resolve(process.env.SHARDFEED_BINARY ?? "target/release/shardfeed");
/** Any other status but 0 means that the set-up failed. */
const FINAL_CHECK_FAILURE_STATUS = 3;
const nodeProcesses = [];

process.on("exit", () => {
  for (const child of nodeProcesses) child.kill("SIGKILL");
  rmSync(SCRATCH, { recursive: true, force: true, maxRetries: 5 });
});
process.on("SIGTERM", () => process.exit(143));

/** Prints the last line and exits, with status 0 only if failureCount is 0. */
export async function reportFailures(description, failureCount) {
  await Promise.all([...Browser.running].map((browser) => browser.kill()));
  console.log(`${description}: ${failureCount}`);
  process.exit(failureCount === 0 ? 0 : FINAL_CHECK_FAILURE_STATUS);
}

/** Resolves like promise, or with fallback after timeoutSeconds. */
export function applyTimeout(promise, timeoutSeconds, fallback = null) {
  return Promise.race([promise, sleep(timeoutSeconds * 1000, fallback, { ref: false })]);
}

/** Returns whether predicate became true within timeoutSeconds. An exception counts as false. */
export async function pollUntil(predicate, timeoutSeconds = 60) {
  const deadline = performance.now() + timeoutSeconds * 1000;
  while (performance.now() < deadline) {
    const result = (async () => predicate())().catch(() => false);
    if (await applyTimeout(result, (deadline - performance.now()) / 1000)) return true;
    await sleep(100);
  }
  return false;
}

export async function waitUntil(predicate, description, timeoutSeconds = 60) {
  if (!(await pollUntil(predicate, timeoutSeconds)))
    throw new Error(`timeout after ${timeoutSeconds} s: ${description}`);
}

/** Reserves a TCP port below the ephemeral range until exit. The UDP port of that number is the lock. */
export async function allocatePort() {
  for (;;) {
    const [port, lock, probe] = [
      randomInt(20_000, 32_000),
      createSocket("udp4").unref(),
      createServer(),
    ];
    try {
      await once(lock.bind(port, "127.0.0.1"), "listening");
      await once(probe.listen(port, "127.0.0.1"), "listening");
      await once(probe.close(), "close");
      return port;
    } catch {
      lock.close();
    }
  }
}

/** The calls that a native node and a browser device share. Subclasses implement sendRequest. */
class ApiClient {
  async call(method, path, body) {
    const { status, text } = await this.sendRequest(method, path, body);
    if (status >= 300) throw new Error(`${method} ${path} returned status ${status}: ${text}`);
    return JSON.parse(text);
  }

  getStatus() {
    return this.call("GET", "/v1/status");
  }

  publish(text, target = { purpose: "posts" }) {
    return this.call("POST", "/v1/entries", { ...target, content: { text } });
  }

  async listEntries(query = "purpose=posts") {
    const entries = [];
    for (let after = ""; ;) {
      const page = await this.call("GET", `/v1/entries?${query}&limit=1000${after}`);
      entries.push(...page.entries);
      if (!page.next) return entries;
      after = `&after=${page.next}`;
    }
  }

  async listTexts(query) {
    return (await this.listEntries(query)).map((entry) => entry.content.text);
  }

  async isSynced() {
    return (await this.getStatus()).peers.some((peer) => peer.connected && peer.synced);
  }
}

/** One `shardfeed run` process. The next start reads `binary` and `flags` again. */
export class Node extends ApiClient {
  static async create(name, flags = [], binary = BINARY) {
    const [directory, address] = [join(SCRATCH, name), `127.0.0.1:${await allocatePort()}`];
    const node = Object.assign(new Node(), { name, flags, binary, directory, address });
    await node.start();
    return node;
  }

  /** Starts a relay that serves the browser app at its `appUrl`. */
  static async createRelay(name, flags = [], binary = BINARY) {
    const webAddress = `127.0.0.1:${await allocatePort()}`;
    const relay = await Node.create(
      name,
      ["--relay", "--web-listen", webAddress, ...flags],
      binary,
    );
    return Object.assign(relay, { appUrl: `http://${webAddress}` });
  }

  async start() {
    const apiPath = join(this.directory, "api.json");
    rmSync(apiPath, { force: true });
    const options = ["--data-dir", this.directory, "--no-discovery", "--listen", this.address];
    this.process = spawn(this.binary, ["run", ...options, "--api", "127.0.0.1:0", ...this.flags], {
      stdio: ["ignore", "ignore", openSync(`${this.directory}.log`, "a")],
    });
    nodeProcesses.push(this.process);
    await waitUntil(() => existsSync(apiPath), `${this.name} writes api.json`, 30);
    this.api = JSON.parse(readFileSync(apiPath, "utf8"));
    this.userId = (await this.getStatus()).user_id;
  }

  async stop(signal = "SIGTERM") {
    this.process.kill(signal);
    await once(this.process, "exit");
  }

  /** Sends a Buffer as it is, and any other body as JSON. */
  async sendRequest(method, path, body) {
    const response = await fetch(this.api.url + path, {
      method,
      headers: { authorization: `Bearer ${this.api.token}` },
      body: Buffer.isBuffer(body) ? body : JSON.stringify(body),
    });
    const bytes = Buffer.from(await response.arrayBuffer());
    return { status: response.status, bytes, text: bytes.toString() };
  }
}

/** A Chromium whose profile directory outlives its processes. API calls run inside `page`. */
export class Browser extends ApiClient {
  static running = new Set();
  consoleLines = [];

  /** Opens appUrl in a new profile, names the user, and waits until the app is installed. */
  static async create(name, appUrl, profileDirectory = join(SCRATCH, name)) {
    const browser = Object.assign(new Browser(), { appUrl, profileDirectory });
    // Chromium grants persistent storage to an app on the home screen, and then never evicts its data.
    const exceptions = { durable_storage: { [`${appUrl},*`]: { setting: 1 } } };
    mkdirSync(join(profileDirectory, "Default"), { recursive: true });
    const preferences = JSON.stringify({ profile: { content_settings: { exceptions } } });
    if (!process.env.WITHOUT_PERSISTENT_STORAGE)
      writeFileSync(join(profileDirectory, "Default/Preferences"), preferences);
    await browser.start();
    browser.userId = (await browser.getStatus()).user_id;
    await browser.call("POST", "/v1/entries", { purpose: "profile", content: { name } });
    await browser.page.evaluate(async () => void (await navigator.serviceWorker.ready));
    await browser.loadApp();
    return browser;
  }

  async start() {
    this.context = await chromium.launchPersistentContext(this.profileDirectory, {
      executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
      args: ["--disable-background-networking", "--disable-quic", "--no-proxy-server"],
      locale: "en-GB",
    });
    Browser.running.add(this);
    this.context.on("console", (message) => this.consoleLines.push(message.text()));
    this.context.on("weberror", (error) => this.consoleLines.push(`uncaught ${error.error()}`));
    // A quota override lasts as long as its session, so the session belongs to the blank first tab.
    this.session = await this.context.newCDPSession(this.context.pages()[0]);
    if (this.quotaBytes) await this.setQuota(this.quotaBytes);
    this.page = await this.context.newPage();
    await this.loadApp();
  }

  async loadApp(hash = "", page = this.page) {
    await page.goto("about:blank");
    await page.goto(`${this.appUrl}/${hash}`);
    await page.locator("html[data-host=browser]").waitFor({ state: "attached" });
    return page;
  }

  /** Sets the origin's storage quota, as "Simulate custom storage quota" in DevTools does. */
  async setQuota(quotaBytes) {
    this.quotaBytes = quotaBytes;
    await this.session.send("Storage.overrideQuotaForOrigin", {
      origin: this.appUrl,
      quotaSize: quotaBytes,
    });
  }

  async getUsedBytes() {
    return (await this.session.send("Storage.getUsageAndQuota", { origin: this.appUrl })).usage;
  }

  sendRequest(method, path, body, page = this.page) {
    const sendInPage = async ({ method, path, body }) => {
      const response = await fetch(path, { method, body: JSON.stringify(body) });
      return { status: response.status, text: await response.text() };
    };
    return page.evaluate(sendInPage, { method, path, body });
  }

  /** Sends SIGKILL to every process of this browser. */
  async kill() {
    const session = await this.context.browser().newBrowserCDPSession();
    for (const { id } of (await session.send("SystemInfo.getProcessInfo")).processInfo) {
      try {
        process.kill(id, "SIGKILL");
      } catch (error) {
        if (error.code !== "ESRCH") throw error;
      }
    }
    await this.stop().catch(() => {});
  }

  stop() {
    Browser.running.delete(this);
    return this.context.close();
  }
}

/** Opens appUrl in a new Firefox profile. The browser is /usr/bin/firefox or $FIREFOX. */
export async function startFirefox(appUrl, profileDirectory, firefoxUserPrefs) {
  mkdirSync(profileDirectory);
  const context = await firefox.launchPersistentContext(profileDirectory, {
    channel: "moz-firefox",
    executablePath: process.env.FIREFOX ?? "/usr/bin/firefox",
    // The crash reporter would contact Mozilla's servers.
    env: { ...process.env, MOZ_CRASHREPORTER_DISABLE: "1" },
    firefoxUserPrefs: { "dom.storageManager.prompt.testing": true, ...firefoxUserPrefs },
  });
  const page = await context.newPage();
  const device = Object.assign(new Browser(), { appUrl, profileDirectory, context, page });
  await device.loadApp();
  return device;
}

/** Calls `startFirefox`, names the user, and waits until the app is installed. */
export async function createFirefoxDevice(appUrl, profileDirectory, firefoxUserPrefs) {
  const device = await startFirefox(appUrl, profileDirectory, firefoxUserPrefs);
  await device.call("POST", "/v1/entries", { purpose: "profile", content: { name: "phone" } });
  await device.page.evaluate(async () => {
    // An origin with little quota left should register no service worker. One that does must finish.
    const { quota } = await navigator.storage.estimate();
    if (quota >= 600 * 2 ** 20 || (await navigator.serviceWorker.getRegistration()))
      await navigator.serviceWorker.ready;
  });
  await device.loadApp();
  // Without a service worker the engine comes from the relay, which the caller may stop next.
  await device.call("GET", "/v1/status");
  return device;
}

/** Lists the files below directory that contain text in UTF-8 or UTF-16. */
export function listFilesWithText(directory, text) {
  const patterns = ["utf8", "utf16le"].map((encoding) => Buffer.from(text, encoding));
  return readdirSync(directory, { recursive: true }).filter((path) => {
    try {
      const bytes = readFileSync(join(directory, path));
      return patterns.some((pattern) => bytes.includes(pattern));
    } catch (error) {
      if (!["EISDIR", "ENOENT", "ENXIO"].includes(error.code)) throw error;
      return false;
    }
  });
}

/**
 * Types a post on browser, sends it once the draft is on disk, deletes it and closes the browser.
 * Returns the files of the profile that still contain its text.
 */
export async function listRemnantsOfDeletedPost(browser) {
  const marker = "Kx9Wv3Jm5Tb1Yh";
  const listFiles = () => listFilesWithText(browser.profileDirectory, marker);
  const text = `Zq7${marker}8Pd`;
  await browser.page.locator(".composer textarea").fill(text);
  // Local storage writes in order, so whatever the draft put there is on disk when the probe is.
  const probe = "Rw4Nc8Gd2Ls6Uf";
  await browser.page.evaluate((probe) => localStorage.setItem("probe", `Ha5${probe}3Ze`), probe);
  const isOnDisk = () =>
    listFiles().length > 0 && listFilesWithText(browser.profileDirectory, probe).length > 0;
  await waitUntil(isOnDisk, "the browser writes the draft and local storage", 180);
  await sendDraft(browser.page, text);
  const [{ entry_id }] = await browser.listEntries();
  await browser.call("DELETE", `/v1/entries/${entry_id}`);
  await pollUntil(() => listFiles().length === 0, 20);
  await browser.stop();
  return listFiles();
}

/**
 * Mounts a tmpfs of sizeMebibytes and returns its path. The first call runs the script again in a
 * mount namespace of its own, which needs permission to run `unshare --map-root-user --mount`.
 */
export function mountSmallDisk(sizeMebibytes) {
  if (!process.env.SHARDFEED_HAS_MOUNT_NAMESPACE) {
    const env = { ...process.env, SHARDFEED_HAS_MOUNT_NAMESPACE: "1" };
    const result = spawnSync("unshare", ["--map-root-user", "--mount", ...process.argv], {
      env,
      stdio: "inherit",
    });
    process.exit(result.status ?? 1);
  }
  const directory = join(SCRATCH, "disk");
  mkdirSync(directory);
  execFileSync("mount", ["-t", "tmpfs", "-o", `size=${sizeMebibytes}m`, "tmpfs", directory]);
  process.prependListener("exit", () => spawnSync("umount", ["--lazy", directory]));
  return directory;
}

/** Fills the disk of directory up to freeBytes for durationSeconds, because Firefox frees space as it closes databases. */
export async function keepDiskFull(directory, durationSeconds, freeBytes = 0) {
  for (let second = 0; second < durationSeconds; second++) {
    await sleep(1000);
    const { bavail, bsize } = statfsSync(directory);
    const bytes = Buffer.alloc(Math.max(bavail * bsize - freeBytes, 0));
    try {
      writeFileSync(join(directory, "other data"), bytes, { flag: "a" });
    } catch (error) {
      if (error.code !== "ENOSPC") throw error;
    }
  }
}

/** Writes a file of sizeBytes random bytes that has no known media format, and returns its path. */
export function createRandomFile(name, sizeBytes) {
  const path = join(SCRATCH, name);
  writeFileSync(path, randomBytes(sizeBytes).fill("A", 0, 64));
  return path;
}

/** Sends text and the file at filePath through the composer. Returns the error toast, or "" on success. */
export async function sendDraft(page, text, filePath) {
  const [textBox, toast] = [page.locator(".composer textarea"), page.locator(".toast")];
  await toast.waitFor({ state: "detached" });
  await textBox.fill(text);
  if (filePath) {
    await page.locator(".composer input[type=file]").setInputFiles(filePath);
    await page.locator(".composer .chosen").waitFor();
    // The app first copies the file into its saved draft.
    await sleep(3000);
  }
  await page.locator(".composer button.primary").dispatchEvent("click");
  const hasEnded = async () => (await toast.count()) > 0 || (await textBox.inputValue()) === "";
  await waitUntil(hasEnded, `the send of ${JSON.stringify(text)} ends`, 120);
  return (await toast.allInnerTexts()).join();
}

/** Starts a TCP proxy for a relay's web port. Its `rateKbitPerSecond` limits each direction. */
export async function startShapedProxy(relay) {
  const port = await allocatePort();
  const proxy = { appUrl: `http://127.0.0.1:${port}`, rateKbitPerSecond: Infinity, byteCount: 0 };
  async function copyStream(source, destination) {
    try {
      for await (const chunk of source) {
        for (let offset = 0; offset < chunk.length; offset += 1400) {
          const segment = chunk.subarray(offset, offset + 1400);
          if (Number.isFinite(proxy.rateKbitPerSecond))
            await sleep((segment.length * 8) / proxy.rateKbitPerSecond);
          destination.write(segment);
          proxy.byteCount += segment.length;
        }
      }
      destination.end();
    } catch {
      destination.destroy();
    }
  }
  const server = createServer({ noDelay: true }, (client) => {
    const target = connect({
      port: Number(new URL(relay.appUrl).port),
      host: "127.0.0.1",
      noDelay: true,
    });
    for (const socket of [client, target]) socket.on("error", () => {});
    copyStream(client, target);
    copyStream(target, client);
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return proxy;
}

/**
 * Starts an HTTP proxy for the files of a relay's app. It awaits `interceptRequest` before it forwards each request,
 * and `sendBody` writes the body of the response.
 */
export async function startFileProxy(
  relay,
  interceptRequest,
  sendBody = (outgoing, body) => outgoing.end(body),
) {
  const port = await allocatePort();
  const server = createHttpServer(async (incoming, outgoing) => {
    await interceptRequest(incoming);
    const { url, method, headers } = incoming;
    request(relay.appUrl + url, { method, headers }, async (response) => {
      const body = Buffer.concat(await response.toArray());
      sendBody(outgoing.writeHead(response.statusCode, response.headers), body);
    }).end();
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return { appUrl: `http://127.0.0.1:${port}`, stop: () => server.close().closeAllConnections() };
}

/**
 * Starts Chromium without Playwright, whose debugger would lift the time limits of a service worker.
 * Returns the function that uses it.
 */
export function startPlainChromium(appUrl) {
  const flags =
    "--headless --no-sandbox --disable-gpu --disable-background-networking --disable-component-update";
  const profileFlag = `--user-data-dir=${join(SCRATCH, "profile")}`;
  const browser = spawn(
    process.env.CHROMIUM ?? "/usr/bin/chromium",
    [
      ...flags.split(" "),
      "--no-proxy-server",
      "--no-first-run",
      "--remote-debugging-pipe",
      profileFlag,
      "about:blank",
    ],
    { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"], detached: true },
  );
  process.prependListener("exit", () => process.kill(-browser.pid, "SIGKILL"));

  const resolvers = [];
  let partialMessage = "";
  browser.stdio[4].on("data", (bytes) => {
    const texts = (partialMessage + bytes).split("\0");
    partialMessage = texts.pop();
    for (const { id, result } of texts.map((text) => JSON.parse(text))) resolvers[id - 1]?.(result);
  });

  function sendCommand(method, params, sessionId) {
    return new Promise((resolveResult) => {
      browser.stdio[3].write(
        `${JSON.stringify({ id: resolvers.push(resolveResult), method, params, sessionId })}\0`,
      );
    });
  }

  /** Opens the app, polls expression in it for up to timeoutSeconds, and closes it. Returns whether it became true. */
  return async function pollInNewTab(expression, timeoutSeconds) {
    const { targetId } = await sendCommand("Target.createTarget", { url: appUrl });
    const { sessionId } = await sendCommand("Target.attachToTarget", { targetId, flatten: true });
    const params = {
      expression: `document.documentElement.dataset.host && ${expression}`,
      awaitPromise: true,
    };
    const evaluate = async () =>
      (await sendCommand("Runtime.evaluate", params, sessionId)).result.value === true;
    const isTrue = await pollUntil(evaluate, timeoutSeconds);
    await sendCommand("Target.closeTarget", { targetId });
    await sleep(2000);
    return isTrue;
  };
}
