/**
 * Hosts in network namespaces, without DNS or a route out:
 *
 *     wan 198.18.0.1 (the relay) ── carrier NAT 198.18.0.2 ─┬─ LAN 1, 192.168.1.0/24
 *                                                           └─ LAN 2, 192.168.2.0/24
 *
 * Both LANs share one public address, and IPv4 unicast is routed between them. IPv6 stays on a LAN.
 */

import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { test as baseTest, chromium, expect, firefox } from "@playwright/test";
import { BROWSERS } from "../../playwright.config.js";
import { BrowserDevice } from "../browser-device.js";
import { EXECUTABLE, TestNode } from "../fixtures.js";

export const RELAY_ADDRESS = "198.18.0.1:7655";
export const APP_URL = "https://198.18.0.1:8443";
export const SMALL_PHONE_VIEWPORT = { width: 360, height: 640 };
/** Sends the request on standard input from inside a namespace. */
const FETCH_SCRIPT = `const [url, options] = JSON.parse(fs.readFileSync(0));
  fetch(url, options).then(async (response) => {
    process.exitCode = Number(!response.ok);
    console[response.ok ? "log" : "error"](await response.text());
  });`;

/** @param {string} script */
export function runShell(script) {
  return execFileSync("sh", ["-ec", script], { encoding: "utf8", stdio: "pipe" });
}

/**
 * Saves the permissions for the camera and the microphone in a Chromium profile, as a user's consent
 * does. Playwright's grant would also override the permissions policy of a frame.
 * @param {string} profileDirectory
 */
function grantRecording(profileDirectory) {
  const allowance = { [`${APP_URL},*`]: { setting: 1 } };
  const exceptions = { media_stream_camera: allowance, media_stream_mic: allowance };
  mkdirSync(join(profileDirectory, "Default"), { recursive: true });
  const preferences = JSON.stringify({ profile: { content_settings: { exceptions } } });
  writeFileSync(join(profileDirectory, "Default", "Preferences"), preferences);
}

/** A native node in a namespace. It listens on its default addresses. */
class HostNode extends TestNode {
  /**
   * @param {string} host
   * @param {ConstructorParameters<typeof TestNode>} parameters
   */
  constructor(host, ...parameters) {
    super(...parameters);
    this.host = host;
  }

  async start() {
    const options = ["--log-filter=error", ...this.options];
    const command = [EXECUTABLE, "run", "--data-dir", this.dataDirectory, ...options];
    const child = spawn("ip", ["netns", "exec", this.host, ...command], { stdio: "inherit" });
    const exit = once(child, "exit");
    this.stop = async () => {
      child.kill();
      expect(await exit).toEqual([0, null]);
    };
    const path = join(this.dataDirectory, "api.json");
    await expect.poll(() => existsSync(path) || child.exitCode !== null).toBe(true);
    this.endpoint = JSON.parse(readFileSync(path, "utf8"));
    this.userId = (await this.callApi("GET", "/v1/status")).user_id;
  }

  /** @type {TestNode["callApi"]} */
  async callApi(method, path, body) {
    const headers = { authorization: `Bearer ${this.endpoint.token}` };
    const request = [this.endpoint.url + path, { method, headers, body: JSON.stringify(body) }];
    const run = this.#runProgram(process.execPath, "--eval", FETCH_SCRIPT);
    run.child.stdin?.end(JSON.stringify(request));
    return JSON.parse((await run).stdout);
  }

  /** @param {string[]} words A subcommand of `shardfeed`. */
  async runCommand(...words) {
    const run = this.#runProgram(EXECUTABLE, "--data-dir", this.dataDirectory, "--json", ...words);
    return JSON.parse((await run).stdout);
  }

  /** @param {string[]} command */
  #runProgram(...command) {
    const options = { maxBuffer: 1 << 26 };
    return promisify(execFile)("ip", ["netns", "exec", this.host, ...command], options);
  }
}

/** A browser device in a namespace. */
export class Phone extends TestNode {
  /**
   * @param {string} host
   * @param {string} profileDirectory
   */
  constructor(host, profileDirectory) {
    super(profileDirectory, []);
    this.host = host;
    this.device = new BrowserDevice(profileDirectory, APP_URL);
    /** The video that its camera shows. */
    this.cameraPath = `${profileDirectory}.y4m`;
    this.stop = () => this.device.stop();
  }

  get page() {
    return this.device.page;
  }

  /** @type {TestNode["callApi"]} */
  callApi(method, path, body) {
    return this.device.callApi(method, path, body);
  }

  /** @returns {Promise<(Peer & {key: string})[]>} */
  async listConnectedPeers() {
    const { peers } = await this.callApi("GET", "/v1/peers");
    return peers.filter((/** @type {Peer} */ peer) => peer.connected);
  }

  async listNearbyKeys() {
    const peers = await this.listConnectedPeers();
    return peers.filter((peer) => peer.address.startsWith("nearby:")).map((peer) => peer.key);
  }

  /** @param {string} [hash] */
  async reloadApp(hash = "") {
    await this.page.goto("about:blank");
    await this.page.goto(APP_URL + hash);
    await this.page.locator("main").waitFor();
  }
}

class Testbed {
  /** @type {TestNode[]} */
  nodes = [];
  /** @type {Error[]} */
  pageErrors = [];
  #hostCount = 0;

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
    const createLan = (/** @type {number} */ lan) => `
      ip -n nat link add lan${lan} up type bridge mcast_snooping 0
      ip -n nat address add 192.168.${lan}.1/24 dev lan${lan}`;
    runShell(`
      for host in wan nat; do ip netns add $host; ip -n $host link set lo up; done
      ip -n wan link add eth0 type veth peer uplink netns nat
      ip -n wan address add 198.18.0.1/24 dev eth0; ip -n wan link set eth0 up
      ip -n nat address add 198.18.0.2/24 dev uplink; ip -n nat link set uplink up
      ${createLan(1)}${createLan(2)}
      ip netns exec nat sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
      ip netns exec nat nft 'add table ip nat
        add chain ip nat out { type nat hook postrouting priority 100; }
        add rule ip nat out oifname uplink masquerade fully-random
        add chain ip nat outage { type filter hook forward priority 0; }'
      cd ${directory}
      openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay \
        -addext subjectAltName=IP:198.18.0.1 -keyout key.pem -out certificate.pem`);
  }

  /**
   * Returns the name of a new host on `lan`.
   * @param {number} lan
   */
  addHost(lan, isThisProcess = false) {
    const index = ++this.#hostCount;
    const host = `host${index}`;
    runShell(`
      ${isThisProcess ? `ip netns attach ${host} ${process.pid}` : `ip netns add ${host}`}
      ip -n nat link add ${host} type veth peer eth0 netns ${host}
      ip -n ${host} link set eth0 addrgenmode none # A late IPv6 address aborts a browser's requests.
      ip -n ${host} link set lo up; ip -n ${host} link set eth0 up; ip -n nat link set ${host} up`);
    this.moveHost(host, lan);
    return host;
  }

  /**
   * Gives `host` an address on `lan`. Its connections stay open, but carry nothing.
   * @param {string} host
   * @param {number} lan
   */
  moveHost(host, lan) {
    runShell(`
      ip -n nat link set ${host} master lan${lan}
      ip -n ${host} address flush dev eth0
      ip -n ${host} address add fe80::${host.slice(4)}/64 dev eth0 nodad
      ip -n ${host} address add fd00:${lan}::${host.slice(4)}/64 dev eth0 nodad
      ip -n ${host} address add 192.168.${lan}.${10 + Number(host.slice(4))}/24 dev eth0
      ip -n ${host} route add default via 192.168.${lan}.1`);
  }

  /** @param {boolean} isUp While it is false, the NAT silently drops all packets of its uplink. */
  setUplink(isUp) {
    const rules = ["oifname", "iifname"].map(
      (side) => `add rule ip nat outage ${side} uplink drop`,
    );
    runShell(`ip netns exec nat nft '${isUp ? "flush chain ip nat outage" : rules.join(";")}'`);
  }

  /**
   * @param {string} host
   * @param {string[]} options Further options of `shardfeed run`.
   */
  startNode(host, ...options) {
    return this.startDiscoveringNode(host, "--no-discovery", ...options);
  }

  /** @type {(host: string, ...options: string[]) => Promise<HostNode>} */
  async startDiscoveringNode(host, ...options) {
    const node = new HostNode(host, join(this.directory, String(this.nodes.length)), options);
    this.nodes.push(node);
    await node.start();
    return node;
  }

  startRelay() {
    return this.startNode(
      "wan",
      ...["--relay", `--web-url=${APP_URL}`, "--web-listen=[::]:8443"],
      `--tls-certificate=${join(this.directory, "certificate.pem")}`,
      `--tls-key=${join(this.directory, "key.pem")}`,
    );
  }

  /**
   * Starts a browser device whose user has completed the first run.
   * @param {number} lan
   * @param {{locale?: string, canRecord?: boolean, isFirefox?: boolean}} options
   */
  async startPhone(lan, { isFirefox = false, canRecord = false, ...options } = {}) {
    // Playwright reaches Firefox by a TCP port, so Firefox must run in the namespace of this process.
    const host = this.addHost(lan, isFirefox);
    const phone = new Phone(host, join(this.directory, host));
    this.nodes.push(phone);
    if (canRecord) grantRecording(phone.dataDirectory);
    const [browserType, launchOptions] = isFirefox
      ? [firefox, { ...BROWSERS.firefox?.launchOptions, ignoreHTTPSErrors: true }]
      : [chromium, this.#createChromiumOptions(phone)];
    phone.device.context = await browserType.launchPersistentContext(phone.dataDirectory, {
      locale: "en-GB",
      viewport: SMALL_PHONE_VIEWPORT,
      ...launchOptions,
      ...options,
    });
    phone.device.page = await phone.device.openTab();
    phone.page.on("pageerror", (error) => this.pageErrors.push(error));
    phone.userId = (await phone.callApi("GET", "/v1/status")).user_id;
    await phone.publishEntry("profile", { name: host });
    await phone.callApi("DELETE", "/v1/recovery-phrase");
    await phone.callApi("PUT", "/v1/default-mirrors", { mirror_ids: [] });
    await phone.device.waitUntilInstalled();
    return phone;
  }

  /**
   * Runs Chromium on the host of `phone`, where it trusts the relay's key and treats it as a public site.
   * @param {Phone} phone
   */
  #createChromiumOptions({ host, dataDirectory, cameraPath }) {
    const executable =
      BROWSERS.chromium?.launchOptions?.executablePath ?? chromium.executablePath();
    const executablePath = `${dataDirectory}.sh`;
    const script = `#!/bin/sh\nexec ip netns exec ${host} ${executable} "$@"\n`;
    writeFileSync(executablePath, script, { mode: 0o755 });
    const { publicKey } = new X509Certificate(
      readFileSync(join(this.directory, "certificate.pem")),
    );
    const keyHash = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
    const args = [
      `--ignore-certificate-errors-spki-list=${keyHash.digest("base64")}`,
      `--ip-address-space-overrides=${new URL(APP_URL).host}=public`,
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-video-capture=${cameraPath}`,
    ];
    return { executablePath, args };
  }
}

/** @type {import("@playwright/test").Fixtures<{testbed: Testbed}>} */
const fixtures = {
  // biome-ignore lint/correctness/noEmptyPattern: Playwright reads a fixture's dependencies from it.
  async testbed({}, use) {
    const testbed = new Testbed(await mkdtemp(join(tmpdir(), "shardfeed-lan-")));
    try {
      await use(testbed);
      await Promise.all(testbed.nodes.map((node) => node.stop()));
    } finally {
      runShell("ip link delete eth0 || true; ip -all netns delete");
      await rm(testbed.directory, { recursive: true });
    }
    // Firefox reports a WebSocket or a probe that fails as an error of the page.
    const errors = testbed.pageErrors.filter(({ message }) => !/wss:|ICE failed/.test(message));
    expect(errors).toEqual([]);
  },
};

export const test = baseTest.extend(fixtures);
