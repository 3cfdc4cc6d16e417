/** Shows and reads links and codes, as text and as QR codes. */

import { sendRequest } from "../api.js";
import { InputError, showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { decodeImage, decodePhoto } from "../qr-reader.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { FileButton, renderButton, renderField, renderHint } from "./controls.js";
import { showDialog } from "./dialog.js";

/** The frames of a camera are scaled down to about this many pixels on their longer side. */
const MAX_FRAME_PIXELS = 960;
const FRAME_PAUSE_MS = 150;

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

/** @param {{text: string, className?: string}} props */
export function QrCode({ text, className = "" }) {
  // It is `undefined` until the response, and empty if `text` is too long.
  const [url, setUrl] = useState(/** @type {string | undefined} */ (undefined));
  useEffect(() => {
    sendRequest("POST", "/app/qr/encode", JSON.stringify({ text })).then(
      async (response) => setUrl(`data:image/svg+xml,${encodeURIComponent(await response.text())}`),
      (error) => {
        console.info("the text has no QR code", error);
        setUrl("");
      },
    );
  }, [text]);
  // Otherwise the buttons below would move during a tap.
  if (url === undefined) return html`<div class="qr-placeholder ${className}" />`;
  return url && html`<img class="qr-code ${className}" alt=${translate("qrCode")} src=${url} />`;
}

/**
 * A text field that can also be filled from a photo of a QR code.
 * @param {{label: string, name: string}} props Others become attributes of the input.
 */
export function CodeField({ label, name, ...attributes }) {
  const input = useRef(/** @type {HTMLInputElement | null} */ (null));
  const scanPhoto = async (/** @type {File[]} */ [file]) => {
    const text = await decodePhoto(file);
    if (input.current) input.current.value = text;
  };
  return html`
    <div class="row align-end">
      ${renderField(label, name, { ref: input, autocapitalize: "none", spellcheck: false, ...attributes })}
      <${FileButton} icon="scan" label=${translate("scanQrCode")} accept="image/*" handleFiles=${scanPhoto} />
    </div>`;
}

/**
 * Shows the rear camera until it sees a QR code. Unlike a file picker, it keeps the page in the foreground.
 * @param {{handleText: (text: string) => Promise<unknown>, handleError: (error: unknown) => void}} props
 */
export function QrScanner({ handleText, handleError }) {
  const video = useRef(/** @type {HTMLVideoElement | null} */ (null));
  useEffect(() => {
    const camera = navigator.mediaDevices
      .getUserMedia({ video: { facingMode: "environment", width: 1280 } })
      .catch(() => Promise.reject(new InputError("errorCamera")));
    async function scanFrames() {
      const stream = await camera;
      if (video.current) video.current.srcObject = stream;
      for (let frameIndex = 0; video.current; frameIndex++) {
        const frame = await createImageBitmap(video.current).catch(() => null);
        const text = frame && (await decodeImage(frame, MAX_FRAME_PIXELS, frameIndex));
        frame?.close();
        if (text && video.current) return handleText(text);
        await new Promise((resolve) => setTimeout(resolve, FRAME_PAUSE_MS));
      }
    }
    scanFrames().catch(handleError);
    const stopCamera = (/** @type {MediaStream} */ stream) => stream.getVideoTracks()[0].stop();
    return () => void camera.then(stopCamera, () => {});
  }, []);
  return html`<video ref=${video} class="camera" autoplay muted playsinline />`;
}
