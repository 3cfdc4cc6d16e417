/**
 * The screens in WebKit, the engine of every browser on an iPhone. Playwright cannot drive WebKitGTK,
 * so this uses WebDriver. The node is native, because WebKitGTK has no synchronous file handles.
 */

import { spawn } from "node:child_process";
import { reservePort } from "./browser-device.js";
import { expect, test } from "./fixtures.js";

test.skip(!process.env.TEST_WEBKIT, "needs TEST_WEBKIT=1, WebKitWebDriver and a display");

test("WebKit completes the first start, and sends and shows a picture", async ({ cluster }) => {
  const relay = await cluster.startNode("--relay");
  const { url, token } = (await cluster.startNode("--peer", relay.endpoint.listen)).endpoint;
  const port = await reservePort();
  const driver = spawn("WebKitWebDriver", [`--port=${port}`], { stdio: "inherit" });
  /** @type {(path: string, body?: object) => Promise<any>} */
  const sendCommand = async (path, body) => {
    const options = { method: body ? "POST" : "DELETE", body: JSON.stringify(body) };
    const response = await fetch(`http://127.0.0.1:${port}/session${path}`, options);
    if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
    return (await response.json()).value;
  };
  let session = "";
  /** @param {() => unknown} script */
  const runScript = (script) =>
    sendCommand(`${session}/execute/sync`, { script: `return (${script})()`, args: [] });
  /** @param {string} text */
  const waitForText = (text) =>
    expect.poll(() => runScript(() => document.body.textContent)).toContain(text);
  try {
    await expect(() => fetch(`http://127.0.0.1:${port}/status`)).toPass();
    session = `/${(await sendCommand("", { capabilities: {} })).sessionId}`;
    await sendCommand(`${session}/url`, { url: `${url}/#token=${token}` });
    await waitForText("Your name");
    await runScript(() => {
      Object.assign(document.forms[0].elements[0], { value: "Mei" });
      document.forms[0].requestSubmit();
    });
    await waitForText("Write these words");
    await runScript(() => location.replace("#/"));
    await waitForText("No posts yet");
    await runScript(async () => {
      const canvas = new OffscreenCanvas(3000, 2000);
      canvas.getContext("2d")?.fillRect(0, 0, 1500, 1000);
      const transfer = new DataTransfer();
      transfer.items.add(new File([await canvas.convertToBlob()], "a.png", { type: "image/png" }));
      const input = /** @type {HTMLInputElement} */ (document.querySelector("input[type=file]"));
      input.files = transfer.files;
      input.dispatchEvent(new Event("change"));
      input.form?.requestSubmit();
    });
    await expect.poll(() => runScript(() => document.images[0]?.naturalWidth)).toBe(1440);
    await waitForText("Stored elsewhere");
  } finally {
    if (session) await sendCommand(session);
    driver.kill();
  }
});
