/** Starts real `shardfeed` processes and opens their web app in a phone-sized window. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test as baseTest, expect } from "@playwright/test";
import { BrowserDevice, reservePort, ShapedProxy } from "./browser-device.js";

export { expect };

/** @typedef {import("@playwright/test").Page} Page */

export const EXECUTABLE =
  process.env.SHARDFEED ?? join(import.meta.dirname, "../../../target/debug/shardfeed");
export const PHONE_VIEWPORT = { width: 390, height: 780 };

/**
 * Returns the variables with which libfaketime shifts a process's wall clock.
 * @param {number} offsetSeconds
 */
function createClockEnvironment(offsetSeconds) {
  if (offsetSeconds === 0) return {};
  return {
    // The dynamic linker expands $LIB.
    LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME: `${offsetSeconds > 0 ? "+" : ""}${offsetSeconds}`,
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
  };
}

export class TestNode {
  endpoint = { url: "", token: "", listen: "" };
  userId = "";
  /** How far the wall clock of the next start is ahead. */
  clockOffsetSeconds = 0;
  /** The port on which the node serves browser devices, or 0. */
  webPort = 0;
  stop = async () => {};

  /**
   * @param {string} dataDirectory
   * @param {string[]} options
   */
  constructor(dataDirectory, options) {
    this.dataDirectory = dataDirectory;
    this.options = options;
  }

  /** Starts the process. A restart reuses the ports. */
  async start() {
    this.endpoint.listen ||= `127.0.0.1:${await reservePort()}`;
    this.endpoint.url ||= `http://127.0.0.1:${await reservePort()}`;
    const addresses = [
      `--listen=${this.endpoint.listen}`,
      `--api=${new URL(this.endpoint.url).host}`,
    ];
    const options = [
      "--no-discovery",
      "--exit-on-stdin-close",
      "--log-filter=warn",
      ...addresses,
      ...(this.webPort ? [`--web-listen=127.0.0.1:${this.webPort}`] : []),
      ...this.options,
    ];
    const child = spawn(EXECUTABLE, ["run", "--data-dir", this.dataDirectory, ...options], {
      stdio: ["pipe", "inherit", "inherit"],
      env: { ...process.env, ...createClockEnvironment(this.clockOffsetSeconds) },
    });
    const exit = once(child, "exit");
    this.stop = async () => {
      child.kill();
      expect(await exit).toEqual([0, null]);
    };
    const path = join(this.dataDirectory, "api.json");
    await expect.poll(() => existsSync(path) || child.exitCode !== null).toBe(true);
    this.endpoint = JSON.parse(await readFile(path, "utf8"));
    this.userId = (await this.callApi("GET", "/v1/status")).user_id;
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async callApi(method, path, body) {
    const headers = { authorization: `Bearer ${this.endpoint.token}` };
    const response = await fetch(this.endpoint.url + path, {
      method,
      headers,
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
    return response.json();
  }

  /**
   * @param {string} purpose
   * @param {object} content
   */
  publishEntry(purpose, content) {
    return this.callApi("POST", "/v1/entries", { purpose, content });
  }

  /** @param {number} offsetSeconds */
  async restartWithClock(offsetSeconds) {
    await this.stop();
    this.clockOffsetSeconds = offsetSeconds;
    await this.start();
  }

  /**
   * Publishes one entry for each of `texts`.
   * @param {{purpose: string} | {group_id: string}} audience
   * @param {string[]} texts
   */
  publishTexts(audience, texts) {
    const entries = texts.map((text) => ({ ...audience, content: { text } }));
    return this.callApi("POST", "/v1/entries/batch", { entries });
  }

  /**
   * Waits until the node lists `entryCount` entries that match `query`.
   * @param {string} query
   * @param {number} entryCount
   */
  waitForEntries(query, entryCount) {
    const listEntries = async () =>
      (await this.callApi("GET", `/v1/entries?limit=1000&${query}`)).entries;
    return expect.poll(listEntries).toHaveLength(entryCount);
  }

  /** Waits until the device has completed its pairing or recovery. */
  waitUntilLinked() {
    return expect.poll(() => this.callApi("GET", "/v1/status")).toMatchObject({ is_linked: true });
  }

  /**
   * Waits until the node has the profile of each of `users`.
   * @param {TestNode[]} users
   */
  async waitForProfiles(...users) {
    for (const { userId } of users)
      await this.waitForEntries(`purpose=profile&author=${userId}`, 1);
  }

  /**
   * Creates a group that all of `members` have joined, and returns its id.
   * @param {string} name
   * @param {TestNode[]} members
   * @returns {Promise<string>}
   */
  async createGroup(name, ...members) {
    const { group_id } = await this.callApi("POST", "/v1/groups", { name });
    for (const member of members) {
      const invitation = await this.callApi("POST", `/v1/groups/${group_id}/members`, {
        user_id: member.userId,
      });
      await member.callApi("POST", "/v1/groups/join", invitation);
      await expect
        .poll(() => member.callApi("GET", `/v1/groups/${group_id}`))
        .toMatchObject({ state: "member" });
    }
    return group_id;
  }

  /** @param {TestNode} author */
  followUser(author) {
    return this.callApi("PUT", `/v1/follows/${author.userId}`, {});
  }
}

/** A device inside Chromium. Stopping it cuts its network, so that its pages stay open. */
class BrowserNode extends TestNode {
  /**
   * @param {string} profileDirectory
   * @param {TestNode} peer Serves the app.
   */
  constructor(profileDirectory, peer) {
    super(profileDirectory, []);
    this.proxy = new ShapedProxy(peer.webPort);
    this.device = new BrowserDevice(profileDirectory, "");
    this.stop = () => this.proxy.stop();
  }

  async start() {
    await this.proxy.start();
    if (this.userId) return;
    this.device.url = this.endpoint.url = `http://127.0.0.1:${this.proxy.port}`;
    await this.device.start({ viewport: PHONE_VIEWPORT });
    await this.device.page.locator(".host-notice button").click();
    // A tab that found a profile would start the app, which prefetches files.
    await this.device.page.getByLabel("Your name").waitFor();
    await this.device.waitUntilInstalled();
    this.userId = this.device.userId;
  }

  /** @type {TestNode["callApi"]} */
  callApi(method, path, body) {
    return this.device.callApi(method, path, body);
  }
}

class Cluster {
  /** @type {TestNode[]} */
  nodes = [];
  /** @type {Page[]} */
  pages = [];
  /** @type {Error[]} */
  pageErrors = [];

  /**
   * @param {import("@playwright/test").Browser} browser
   * @param {string} directory
   * @param {boolean} hasBrowserHost Whether a member that dials a peer runs inside the browser.
   */
  constructor(browser, directory, hasBrowserHost) {
    this.hasBrowserHost = hasBrowserHost;
    this.browser = browser;
    this.directory = directory;
  }

  /** @param {string[]} options Further options of `shardfeed run`. */
  async startNode(...options) {
    const node = new TestNode(join(this.directory, String(this.nodes.length)), options);
    this.nodes.push(node);
    if (this.hasBrowserHost) node.webPort = await reservePort();
    await node.start();
    return node;
  }

  /** @param {TestNode} peer */
  async startBrowserNode(peer) {
    const node = new BrowserNode(join(this.directory, String(this.nodes.length)), peer);
    this.nodes.push(node);
    await node.start();
    return node;
  }

  /**
   * Starts a device whose user has completed the first run.
   * @param {string} name
   * @param {TestNode[]} peers
   */
  async startMember(name, ...peers) {
    const node =
      this.hasBrowserHost && peers.length === 1
        ? await this.startBrowserNode(peers[0])
        : await this.startNode(...peers.map((peer) => `--peer=${peer.endpoint.listen}`));
    await node.publishEntry("profile", { name });
    await node.callApi("DELETE", "/v1/recovery-phrase");
    await node.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [] });
    return node;
  }

  /** @param {TestNode} node */
  async openApp(node, locale = "en-GB") {
    const context =
      node instanceof BrowserNode
        ? node.device.context
        : await this.browser.newContext({
            locale,
            viewport: PHONE_VIEWPORT,
            baseURL: node.endpoint.url,
          });
    const page = await context.newPage();
    this.pages.push(page);
    page.on("pageerror", (error) => this.pageErrors.push(error));
    await page.goto(node instanceof BrowserNode ? "/" : `/#token=${node.endpoint.token}`);
    await page.locator("main").waitFor();
    return page;
  }
}

/** @type {import("@playwright/test").Fixtures<{cluster: Cluster}, {}, {}, import("@playwright/test").PlaywrightWorkerArgs>} */
const fixtures = {
  async cluster({ browser }, use, { project }) {
    const cluster = new Cluster(
      browser,
      await mkdtemp(join(tmpdir(), "shardfeed-web-")),
      project.name === "browser-host",
    );
    await use(cluster);
    await Promise.all(cluster.pages.map((page) => page.context().close()));
    for (const node of cluster.nodes) if (node instanceof BrowserNode) await node.device.stop();
    await Promise.all(cluster.nodes.map((node) => node.stop()));
    await rm(cluster.directory, { recursive: true });
    expect(cluster.pageErrors).toEqual([]);
  },
};

export const test = baseTest.extend(fixtures);

/**
 * @param {Page | import("@playwright/test").Locator} scope
 * @param {string} name
 */
export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/**
 * Follows the links with these names, one after another.
 * @param {Page} page
 * @param {string[]} names
 */
export async function followLinks(page, ...names) {
  for (const name of names) await page.getByRole("link", { name }).first().click();
}

/**
 * Opens a dialog with the button `name`, fills its fields by label and submits it.
 * @param {Page} page
 * @param {string} name
 * @param {Record<string, string>} fields
 */
export async function submitDialog(page, name, fields = {}) {
  await clickButton(page, name);
  await completeDialog(page, fields);
}

/**
 * Fills the fields of the open dialog by label and submits it.
 * @param {Page} page
 * @param {Record<string, string>} fields
 */
export async function completeDialog(page, fields = {}) {
  const form = page.locator("dialog form");
  for (const [label, value] of Object.entries(fields)) await form.getByLabel(label).fill(value);
  await form.locator(".primary").click();
  await expect(form).toHaveCount(0);
}

/**
 * Runs the command `name` from the menu of `item`, and confirms it.
 * @param {import("@playwright/test").Locator} item
 * @param {string} name
 */
export async function runMenuCommand(item, name) {
  await clickButton(item, "More");
  await submitDialog(item.page(), name);
}

/**
 * Opens the user dialog with the button `name`, searches for `text` and selects the first result.
 * @param {Page} page
 * @param {string} name
 * @param {string} text
 */
export async function selectUser(page, name, text) {
  await clickButton(page, name);
  const dialog = page.getByRole("dialog", { name });
  await dialog.getByRole("searchbox").fill(text);
  await clickButton(dialog, "Search");
  await dialog.locator(".choice").first().click();
}

/**
 * Scrolls to the end of a list that loads in pages, until its last item has `text`.
 * @param {Page} page
 * @param {string} text
 */
export function scrollToLastItem(page, text) {
  const readLastText = () =>
    page.locator("main").evaluate((main) => {
      main.scrollTo(0, main.scrollHeight);
      return [...main.querySelectorAll(".text")].at(-1)?.textContent;
    });
  return expect.poll(readLastText, { intervals: [50] }).toBe(text);
}

/**
 * @param {string} prefix
 * @param {number} count
 */
export function createTexts(prefix, count) {
  return Array.from({ length: count }, (_, index) => `${prefix} ${index}.`);
}

/**
 * Writes a post, reply or message and waits until it is saved.
 * @param {Page} page
 * @param {string} text
 * @param {{name: string, mimeType: string, buffer: Buffer}[]} files
 */
export async function submitComposer(page, text, files = []) {
  const composer = page.locator(".composer");
  await composer.getByRole("textbox").fill(text);
  await composer.locator("input[type=file]").setInputFiles(files);
  await composer.locator(".primary").click();
  await expect(composer.getByRole("textbox")).toHaveValue("");
}

/**
 * Draws a PNG of hills.
 * @param {Page} page
 */
export async function createPicture(page, width = 720, height = 280) {
  const url = await page.evaluate(
    (size) => {
      const canvas = Object.assign(document.createElement("canvas"), size);
      const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      for (let layer = 0; layer < 7; layer++) {
        context.fillStyle = `hsl(${190 - layer * 14} 35% ${88 - layer * 9}%)`;
        for (let x = 0; x < canvas.width; x++) {
          context.fillRect(
            x,
            layer && 40 + layer * 34 + 26 * Math.sin(x / (50 + layer * 16) + layer * 2),
            1,
            canvas.height,
          );
        }
      }
      return canvas.toDataURL();
    },
    { width, height },
  );
  return {
    name: "hills.png",
    mimeType: "image/png",
    buffer: Buffer.from(url.split(",")[1], "base64"),
  };
}
