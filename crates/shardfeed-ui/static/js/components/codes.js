/** Shows and reads links and codes, as text and as QR codes. */

import { sendRequest } from "../api.js";
import { InputError, showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { drawScaledImage } from "../media.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { FileButton, renderButton, renderField, renderHint } from "./controls.js";
import { showDialog } from "./dialog.js";

/** Photos are scaled down to this many pixels on their longer side before decoding. */
const MAX_SCAN_PIXELS = 1600;

/** @param {string} text */
export async function copyText(text) {
  await navigator.clipboard.writeText(text);
  showToast(translate("copied"));
}

/**
 * Shows `text` as a QR code and as text with a copy button.
 * @param {string} title
 * @param {string} hint
 * @param {string} text
 */
export function showCodeDialog(title, hint, text) {
  const copyButton = isSecureContext && renderButton(translate("copy"), () => copyText(text));
  showDialog(
    title,
    renderHint(hint),
    html`<${QrCode} text=${text} /><code class="copyable">${text}</code>`,
    copyButton,
  );
}

/** @param {{text: string}} props */
function QrCode({ text }) {
  const [url, setUrl] = useState("");
  useEffect(() => {
    sendRequest("POST", "/app/qr/encode", JSON.stringify({ text })).then(
      async (response) => setUrl(`data:image/svg+xml,${encodeURIComponent(await response.text())}`),
      (error) => console.info("the text has no QR code", error),
    );
  }, [text]);
  return url && html`<img class="qr-code" alt=${translate("qrCode")} src=${url} />`;
}

/**
 * A text field that can also be filled from a photo of a QR code.
 * @param {{label: string, name: string}} props Others become attributes of the input.
 */
export function CodeField({ label, name, ...attributes }) {
  const input = useRef(/** @type {HTMLInputElement | null} */ (null));
  const scanPhoto = async (/** @type {File[]} */ [file]) => {
    const text = await decodeQrCode(file);
    if (input.current) input.current.value = text;
  };
  return html`
    <div class="row align-end">
      ${renderField(label, name, { ref: input, autocapitalize: "none", spellcheck: false, ...attributes })}
      <${FileButton} icon="scan" label=${translate("scanQrCode")} accept="image/*" handleFiles=${scanPhoto} />
    </div>`;
}

/** @param {File} file */
async function decodeQrCode(file) {
  const image = await createImageBitmap(file).catch(() => null);
  if (!image) throw new InputError("errorNoQrCode");
  const context = drawScaledImage(image, MAX_SCAN_PIXELS);
  const { width, height } = context.canvas;
  // The green channel approximates luminance.
  const pixels = context
    .getImageData(0, 0, width, height)
    .data.filter((_, index) => index % 4 === 1);
  /** @type {{text: string | null}} */
  const { text } = await (
    await sendRequest("POST", `/app/qr/decode?width=${width}`, pixels)
  ).json();
  if (text === null) throw new InputError("errorNoQrCode");
  return text;
}
