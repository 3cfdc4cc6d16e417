#!/usr/bin/env node
/**
 * Makes a browser device look like `shardfeed run` to `shardfeed-lab check-history`: it writes
 * `api.json` and passes API calls into the page. Chromium stays in this process's group, so that the
 * checker's signals reach it.
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, readFile, rename, writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { parseArgs } from "node:util";
import { chromium } from "@playwright/test";
import config from "../playwright.config.js";

const { values } = parseArgs({
  allowPositionals: true,
  options: {
    "data-dir": { type: "string", default: "" },
    // Where the app's files come from until the browser has cached them.
    "app-url": { type: "string", default: "" },
    // The `HOST:PORT` that the device's link goes through.
    peer: { type: "string", default: "" },
    "exit-on-stdin-close": { type: "boolean" },
  },
});
const dataDirectory = values["data-dir"];

/**
 * @param {import("node:http").Server} server
 * @param {number} port
 */
async function listenOnLoopback(server, port) {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

/** Serves the device's origin. Its port is saved, because the browser ties the data to it. */
async function startOrigin() {
  const server = createServer((incoming, outgoing) => {
    request(values["app-url"] + incoming.url, (response) => {
      response.pipe(outgoing.writeHead(response.statusCode ?? 502, response.headers));
    })
      .on("error", () => outgoing.destroy())
      .end();
  });
  server.on("upgrade", (incoming, socket) => {
    const [host, port] = values.peer.split(":");
    const relay = connect({ host, port: Number(port), noDelay: true });
    const headers = Object.entries(incoming.headers).map(([name, value]) => `${name}: ${value}`);
    relay.write([`GET ${incoming.url} HTTP/1.1`, ...headers, "", ""].join("\r\n"));
    pipeline(socket, relay, socket, () => {});
  });
  const path = join(dataDirectory, "origin-port");
  // Below the ephemeral ports, which another process could take while this one is down.
  const newPort = 10_000 + Math.floor(Math.random() * 20_000);
  const savedPort = await readFile(path, "utf8").catch(() => newPort);
  const port = await listenOnLoopback(server, Number(savedPort));
  await writeFile(path, String(port));
  return `http://127.0.0.1:${port}`;
}

async function launchBrowser() {
  const options = [
    ...["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"],
    ...["--disable-background-networking", "--disable-component-update"],
    ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    "--remote-debugging-port=0",
    `--user-data-dir=${join(dataDirectory, "profile")}`,
  ];
  const executable = config.use?.launchOptions?.executablePath ?? chromium.executablePath();
  const browser = spawn(executable, options, { stdio: ["ignore", "ignore", "pipe"] });
  browser.on("exit", () => process.exit(1));
  const url = await new Promise((resolve) => {
    createInterface(browser.stderr).on("line", (line) => {
      if (line.startsWith("DevTools listening on ")) resolve(line.split(" ").at(-1));
    });
  });
  return (await chromium.connectOverCDP(url)).contexts()[0];
}

// The checker has ended, or this process has failed.
process.stdin.on("end", () => process.exit()).resume();
process.on("exit", () => process.kill(-process.pid, "SIGKILL"));

await mkdir(dataDirectory, { recursive: true });
const origin = await startOrigin();
const page = await (await launchBrowser()).newPage();
page.on("console", (message) => console.log(message.text()));
await page.goto(origin);
await page.waitForSelector("html[data-host=browser]", { state: "attached" });
await page.evaluate(async () => void (await navigator.serviceWorker.ready));

const api = createServer(async (incoming, outgoing) => {
  // A body can be a file, so it crosses into the page as Latin-1, with one character per byte.
  const body = Buffer.concat(await incoming.toArray()).toString("latin1");
  const call = { path: incoming.url ?? "", method: incoming.method, body };
  const { status, text } = await page.evaluate(async ({ path, method, body }) => {
    const bytes = Uint8Array.from(body, (character) => character.charCodeAt(0));
    const response = await fetch(path, { method, body: body ? bytes : undefined });
    const result = new Uint8Array(await response.arrayBuffer());
    const text = Array.from(result, (byte) => String.fromCharCode(byte)).join("");
    return { status: response.status, text };
  }, call);
  outgoing.writeHead(status, { "content-type": "application/json", connection: "close" });
  outgoing.end(text, "latin1");
});
const url = `http://127.0.0.1:${await listenOnLoopback(api, 0)}`;
const path = join(dataDirectory, "api.json");
await writeFile(`${path}.partial`, JSON.stringify({ url, token: "", listen: "" }));
await rename(`${path}.partial`, path);
