/** A release that arrives slowly. */

import { once } from "node:events";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { BrowserDevice, reservePort } from "./browser-device.js";
import { expect, test } from "./fixtures.js";

const ENGINE_PATH = "/host/engine_bg.wasm";
/** Less than the compressed engine, which therefore needs several attempts. */
const ATTEMPT_BYTES = 800_000;

test("an interrupted download of a release continues where it ended", { tag: "@chromium" }, async ({
  cluster,
}) => {
  const [relayPort, port] = [await reservePort(), await reservePort()];
  await cluster.startNode("--relay", `--web-listen=127.0.0.1:${relayPort}`);
  let isInterrupting = false;
  let interruptionCount = 0;
  const proxy = createServer(({ url: path, headers }, outgoing) => {
    if (path !== ENGINE_PATH) headers = {};
    request({ host: "127.0.0.1", port: relayPort, path, headers }, async (response) => {
      const body = Buffer.concat(await response.toArray());
      if (isInterrupting && path?.startsWith("/service-worker"))
        return void outgoing
          .writeHead(200, { "content-type": "text/javascript" })
          .end(`${body}// new`);
      outgoing.writeHead(response.statusCode ?? 500, response.headers);
      if (!isInterrupting || path !== ENGINE_PATH || body.length <= ATTEMPT_BYTES)
        return void outgoing.end(body);
      interruptionCount++;
      outgoing.write(body.subarray(0, ATTEMPT_BYTES));
      setTimeout(() => outgoing.destroy(), 3000);
    }).end();
  }).listen(port, "127.0.0.1");
  await once(proxy, "listening");
  const phone = new BrowserDevice(join(cluster.directory, "phone"), `http://127.0.0.1:${port}`);
  await phone.start();
  await phone.waitUntilInstalled();

  // With empty caches, a changed service worker downloads as much as a new release.
  await (await phone.context.newCDPSession(phone.page)).send("Network.clearBrowserCache");
  isInterrupting = true;
  await phone.page.evaluate(async () => {
    for (const name of await caches.keys()) await caches.delete(name);
    await (await navigator.serviceWorker.ready).update();
  });
  const hasUpdate = async () => (await navigator.serviceWorker.ready).waiting !== null;
  await expect.poll(() => phone.page.evaluate(hasUpdate)).toBe(true);
  expect(interruptionCount).toBeGreaterThan(0);
  await phone.stop();
  proxy.close();
});
