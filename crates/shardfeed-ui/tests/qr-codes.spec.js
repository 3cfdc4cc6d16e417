/** Showing and reading QR codes. A single attempt of the decoder misses about a quarter of dense ones. */

import { createHash } from "node:crypto";
import { clickButton, expect, test } from "./fixtures.js";

const CODE_COUNT = 12;

/**
 * Returns a text as long as a pairing code.
 * @param {number} index
 */
function createText(index) {
  return createHash("shake256", { outputLength: 100 }).update(String(index)).digest("hex");
}

/**
 * Returns a canvas with the code of `text`, rotated by `degrees`, slightly out of focus and dim.
 * @param {{text: string, degrees: number}} code
 */
async function drawCode({ text, degrees }) {
  const moduleUrl = "/app/js/api.js";
  const { sendRequest } = await import(moduleUrl);
  const response = await sendRequest("POST", "/app/qr/encode", JSON.stringify({ text }));
  const image = new Image();
  image.src = `data:image/svg+xml,${encodeURIComponent(await response.text())}`;
  await image.decode();
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 480 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillRect(0, 0, 640, 480);
  context.filter = "blur(0.6px) contrast(60%)";
  context.setTransform(new DOMMatrix().translate(320, 240).rotate(degrees));
  context.drawImage(image, -136, -136, 272, 272);
  return canvas;
}

/**
 * Resolves to the text that the scanner reads while the camera shows `canvas`.
 * @param {HTMLCanvasElement} canvas
 */
async function scanCanvas(canvas) {
  const [{ QrScanner }, { html, render }] = await Promise.all(
    ["/app/js/components/codes.js", "/app/js/ui.js"].map((url) => import(url)),
  );
  navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
  // The stream has a new frame only after a drawing call.
  const timer = setInterval(() => canvas.getContext("2d")?.fillRect(-200, 0, 1, 1), 50);
  const container = document.body.appendChild(document.createElement("div"));
  container.style.cssText = "position: fixed; inset: 0";
  const text = await new Promise((resolve, reject) =>
    render(html`<${QrScanner} handleText=${resolve} handleError=${reject} />`, container),
  );
  clearInterval(timer);
  render(null, container);
  container.remove();
  return text;
}

test("a photo of a dense code is read at any angle", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  await page.goto("/#/chats");
  await clickButton(page, "Enter code");
  for (let index = 0; index < CODE_COUNT; index++) {
    const text = createText(index);
    const canvas = await page.evaluateHandle(drawCode, { text, degrees: 31 * index });
    const url = await canvas.evaluate((canvas) => canvas.toDataURL());
    const buffer = Buffer.from(url.split(",")[1], "base64");
    await page
      .locator("dialog input[type=file]")
      .setInputFiles({ name: "code.png", mimeType: "image/png", buffer });
    await expect(page.locator("dialog input[name=invite_code]")).toHaveValue(text);
  }
});

test("a camera that does not move reads a dense code at any angle", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  for (let index = 0; index < CODE_COUNT; index++) {
    const text = createText(index);
    const canvas = await page.evaluateHandle(drawCode, { text, degrees: 31 * index });
    expect(await canvas.evaluate(scanCanvas)).toBe(text);
  }
});

test("a dialog's buttons do not move when its code arrives", async ({ cluster }) => {
  const page = await cluster.openApp(await cluster.startMember("Mei"));
  /** @type {import("@playwright/test").Route[]} */
  const routes = [];
  await page.route("**/app/qr/encode", (route) => routes.push(route));
  await page.goto("/#/settings");
  await clickButton(page, "Share link");
  await expect.poll(() => routes.length).toBe(1);
  const button = page.getByRole("button", { name: "Close" });
  const initialBox = await button.boundingBox();
  await routes[0].continue();
  await page.locator("img.qr-code").waitFor();
  expect(await button.boundingBox()).toEqual(initialBox);
});
