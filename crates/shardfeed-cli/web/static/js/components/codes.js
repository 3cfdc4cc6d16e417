/** Shows and reads links and codes, as text and as QR codes. */

import { sendRequest } from "../api.js";
import { createContainer, createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { createButton, createField, createFileButton, showToast } from "./controls.js";

/** Photos are scaled down to this many pixels on their longer side before decoding. */
const MAX_SCAN_PIXELS = 1600;

/**
 * Shows `text` as a QR code and as text with a copy button.
 * @param {string} text
 */
export function createCodeDisplay(text) {
  const image = createElement("img", { class: "qr-code", alt: translate("qrCode") });
  sendRequest("POST", "/app/qr/encode", JSON.stringify({ text }))
    .then(async (response) => {
      image.src = `data:image/svg+xml,${encodeURIComponent(await response.text())}`;
    })
    .catch(() => image.remove());
  const code = createElement("code", { class: "copyable" }, text);
  const copyButton = createButton(translate("copy"), async () => {
    await navigator.clipboard.writeText(text);
    showToast(translate("copied"));
  });
  return createContainer("stack", image, code, isSecureContext && copyButton);
}

/**
 * Creates a text field that can also be filled from a photo of a QR code.
 * @param {string} label
 * @param {Record<string, string | boolean>} attributes
 */
export function createCodeField(label, attributes = {}) {
  const { input, element } = createField(label, {
    autocapitalize: "none",
    spellcheck: "false",
    ...attributes,
  });
  const scanButton = createFileButton(
    "scan",
    translate("scanQrCode"),
    { accept: "image/*" },
    async ([file]) => {
      input.value = await decodeQrCode(file);
    },
  );
  return { input, element: createContainer("row align-end", element, scanButton) };
}

/** @param {File} file */
async function decodeQrCode(file) {
  const bitmap = await createImageBitmap(file).catch(() => null);
  const context = createElement("canvas").getContext("2d");
  if (!bitmap || !context) throw new Error(translate("errorNoQrCode"));
  const scale = Math.min(1, MAX_SCAN_PIXELS / Math.max(bitmap.width, bitmap.height));
  const size = { width: Math.ceil(bitmap.width * scale), height: Math.ceil(bitmap.height * scale) };
  Object.assign(context.canvas, size);
  context.fillStyle = "white";
  context.fillRect(0, 0, size.width, size.height);
  context.drawImage(bitmap, 0, 0, size.width, size.height);
  // The green channel approximates luminance.
  const pixels = context
    .getImageData(0, 0, size.width, size.height)
    .data.filter((_, index) => index % 4 === 1);
  const response = await sendRequest("POST", `/app/qr/decode?width=${size.width}`, pixels);
  /** @type {{text: string | null}} */
  const { text } = await response.json();
  if (text === null) throw new Error(translate("errorNoQrCode"));
  return text;
}
