/** A device that runs inside a browser, with a profile directory that outlives the process. */

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdir } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { chromium, expect, firefox } from "@playwright/test";
import config from "../playwright.config.js";

/** @typedef {import("@playwright/test").Page} Page */

/** Below the ephemeral ports, which the kernel gives to other processes while their owner is down. */
const RESERVED_PORT_RANGE = { start: 20_000, end: 32_000 };

/**
 * Returns a TCP port that no other test uses until this process ends, also while nothing listens on
 * it. The UDP port with the same number is the lock.
 */
export async function reservePort() {
  for (;;) {
    const port = randomInt(RESERVED_PORT_RANGE.start, RESERVED_PORT_RANGE.end);
    const [lock, probe] = [createSocket("udp4").unref(), createServer()];
    try {
      await once(lock.bind(port, "127.0.0.1"), "listening");
      await once(probe.listen(port, "127.0.0.1"), "listening");
      await once(probe.close(), "close");
      return port;
    } catch (error) {
      lock.close();
      if (/** @type {NodeJS.ErrnoException} */ (error).code !== "EADDRINUSE") throw error;
    }
  }
}

/** Forwards a local port to `targetPort`, and limits the rate of each direction. */
export class ShapedProxy {
  port = 0;
  bytesPerSecond = Infinity;
  /** The bytes that went to the clients. */
  downloadedBytes = 0;
  /** @type {Set<import("node:net").Socket>} */
  #sockets = new Set();
  #server;

  /** @param {number} targetPort */
  constructor(targetPort) {
    this.targetPort = targetPort;
    this.#server = createServer({ noDelay: true }, (client) => {
      const target = connect({ port: this.targetPort, host: "127.0.0.1", noDelay: true });
      target.on("data", (bytes) => {
        this.downloadedBytes += bytes.length;
      });
      this.#pipeBytes(client, target);
      this.#pipeBytes(target, client);
    });
  }

  async start() {
    this.port ||= await reservePort();
    await once(this.#server.listen(this.port, "127.0.0.1"), "listening");
  }

  async stop() {
    for (const socket of this.#sockets) socket.destroy();
    await new Promise((resolve) => this.#server.close(resolve));
  }

  /**
   * @param {import("node:net").Socket} source
   * @param {import("node:net").Socket} destination
   */
  async #pipeBytes(source, destination) {
    this.#sockets.add(source);
    destination.on("error", () => source.destroy());
    let freeAt = 0;
    /** @param {() => void} action */
    const runWhenFree = (action) => {
      if (Number.isFinite(this.bytesPerSecond)) setTimeout(action, freeAt - performance.now());
      else action();
    };
    /** @type {Buffer[]} */
    const queue = [];
    source.on("data", (bytes) => {
      freeAt = Math.max(freeAt, performance.now()) + (bytes.length * 1000) / this.bytesPerSecond;
      queue.push(Buffer.from(bytes));
      runWhenFree(() => queue.length > 0 && destination.write(queue.shift() ?? ""));
    });
    source.on("close", () => {
      this.#sockets.delete(source);
      runWhenFree(() => destination.end(Buffer.concat(queue.splice(0))));
    });
  }
}

/**
 * Calls the API from inside `page`, as the app does.
 * @param {Page} page
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export function callPageApi(page, method, path, body) {
  return page.evaluate(
    async ({ method, path, body }) => {
      const response = await fetch(path, { method, body: JSON.stringify(body) });
      if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
      return response.json();
    },
    { method, path, body },
  );
}

/** Removes from a page the APIs that iOS 16.4 or Chrome 109 lacks and that code is most likely to use. */
function removeNewApis() {
  Reflect.deleteProperty(AbortSignal, "any");
  Reflect.deleteProperty(Promise, "withResolvers");
  Reflect.deleteProperty(ReadableStream.prototype, Symbol.asyncIterator);
  for (const name of ["toSorted", "toReversed", "toSpliced", "with"])
    Reflect.deleteProperty(Array.prototype, name);
}

export class BrowserDevice {
  userId = "";
  /** @type {import("@playwright/test").BrowserContext} */
  context = /** @type {any} */ (null);
  /** The first tab. @type {Page} */
  page = /** @type {any} */ (null);

  /**
   * @param {string} profileDirectory
   * @param {string} url The relay's browser app.
   */
  constructor(profileDirectory, url) {
    this.profileDirectory = profileDirectory;
    this.url = url;
  }

  /** @param {import("@playwright/test").BrowserContextOptions & {args?: string[]}} options */
  async launchBrowser({ args = [], ...options } = {}) {
    const launchOptions = config.use?.launchOptions;
    await mkdir(this.profileDirectory, { recursive: true });
    const browserType = config.use?.browserName === "firefox" ? firefox : chromium;
    this.context = await browserType.launchPersistentContext(this.profileDirectory, {
      ...launchOptions,
      args: [...(launchOptions?.args ?? []), ...args],
      baseURL: this.url,
      locale: "en-GB",
      ...options,
    });
    await this.context.addInitScript(removeNewApis);
  }

  /** @param {Parameters<BrowserDevice["launchBrowser"]>[0]} [options] */
  async start(options) {
    await this.launchBrowser(options);
    this.page = await this.openTab();
    this.userId = (await this.callApi("GET", "/v1/status")).user_id;
  }

  async openTab() {
    return this.loadApp(await this.context.newPage());
  }

  /** @param {Page} page */
  async loadApp(page) {
    await page.goto("about:blank");
    await page.goto(this.url);
    await expect(page.locator("html")).toHaveAttribute("data-host", "browser");
    return page;
  }

  /** Waits until the app would open without a network. */
  waitUntilInstalled() {
    return this.page.evaluate(async () => void (await navigator.serviceWorker.ready));
  }

  /** Lists the operating system's processes of this browser. */
  async listProcesses() {
    const session = await this.context.browser()?.newBrowserCDPSession();
    return (await session?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  }

  /** Ends every process of the browser with SIGKILL. */
  async kill() {
    const processes = await this.listProcesses();
    expect(processes.length).toBeGreaterThan(1);
    for (const { id } of processes) {
      try {
        process.kill(id, "SIGKILL");
      } catch (error) {
        if (/** @type {NodeJS.ErrnoException} */ (error).code !== "ESRCH") throw error;
      }
    }
    // The context may have closed with its process.
    await this.stop().catch(() => {});
  }

  stop() {
    return this.context.close();
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  callApi(method, path, body) {
    return callPageApi(this.page, method, path, body);
  }
}
