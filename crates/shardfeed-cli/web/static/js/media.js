/** Prepares pictures and voice notes for thin links. */

import { InputError } from "./errors.js";

/** The longer side of a sent picture. */
const MAX_PICTURE_PIXELS = 1440;
const JPEG_QUALITY = 0.75;
/** A screenshot or drawing stays a PNG up to this size. */
const MAX_PNG_BYTES = 300_000;
/** The side of the square of colours that travels inside the entry. */
const PREVIEW_PIXELS = 5;
const VOICE_BITS_PER_SECOND = 16_000;

/**
 * Draws `image` scaled to `width` x `height`.
 * @param {ImageBitmap} image
 * @param {number} width
 * @param {number} height
 * @param {boolean} isOpaque Replaces transparency with white.
 */
function drawImage(image, width, height, isOpaque) {
  const context = new OffscreenCanvas(width, height).getContext("2d");
  if (!context) throw new Error("the browser has no 2D canvas");
  Object.assign(context, { fillStyle: "white", imageSmoothingQuality: "high" });
  if (isOpaque) context.fillRect(0, 0, width, height);
  context.drawImage(image, 0, 0, width, height);
  return context;
}

/**
 * Draws `image` with its longer side at most `maxPixels`.
 * @param {ImageBitmap} image
 * @param {number} maxPixels
 */
export function drawScaledImage(image, maxPixels, isOpaque = true) {
  const scale = Math.min(1, maxPixels / Math.max(image.width, image.height));
  return drawImage(
    image,
    Math.ceil(image.width * scale),
    Math.ceil(image.height * scale),
    isOpaque,
  );
}

/**
 * Encodes a picture again at a small size, which also drops its location and other metadata.
 * @param {File} file
 * @returns {Promise<OutgoingFile | null>} `null` for an animation or a file that is no picture.
 */
export async function resizePicture(file) {
  if (!file.type.startsWith("image/") || /gif|svg/.test(file.type)) return null;
  const image = await createImageBitmap(file).catch(() => null);
  if (!image) return null;
  const { canvas } = drawScaledImage(image, MAX_PICTURE_PIXELS);
  const png =
    file.type === "image/png" &&
    (await drawScaledImage(image, MAX_PICTURE_PIXELS, false).canvas.convertToBlob());
  const isPng = png && png.size <= MAX_PNG_BYTES;
  const blob = isPng
    ? png
    : await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
  const { data } = drawImage(image, PREVIEW_PIXELS, PREVIEW_PIXELS, true).getImageData(
    0,
    0,
    PREVIEW_PIXELS,
    PREVIEW_PIXELS,
  );
  image.close();
  const name = isPng ? file.name : `${file.name.replace(/\.[^.]*$/, "")}.jpg`;
  const preview = btoa(String.fromCharCode(...data.filter((_, index) => index % 4 < 3)));
  const details = { width: canvas.width, height: canvas.height, preview };
  return { file: new File([blob], name, { type: blob.type }), details };
}

/**
 * Paints the `preview` of an attachment, which the browser enlarges to a blur.
 * @param {HTMLCanvasElement} canvas
 * @param {string} preview
 */
export function paintPreview(canvas, preview) {
  if (!/^[A-Za-z0-9+/]{100}$/.test(preview)) return;
  const bytes = atob(preview);
  const image = new ImageData(PREVIEW_PIXELS, PREVIEW_PIXELS);
  image.data.set(
    image.data.map((_, index) => (index % 4 < 3 ? bytes.charCodeAt(index - (index >> 2)) : 255)),
  );
  Object.assign(canvas, { width: PREVIEW_PIXELS, height: PREVIEW_PIXELS });
  canvas.getContext("2d")?.putImageData(image, 0, 0);
}

/**
 * Starts to record from the microphone.
 * @returns {Promise<() => Promise<OutgoingFile>>} Ends the recording and returns it.
 */
export async function startRecording() {
  const stream = await navigator.mediaDevices?.getUserMedia({ audio: true }).catch(() => null);
  if (!stream) throw new InputError("errorMicrophone");
  const recorder = new MediaRecorder(stream, { audioBitsPerSecond: VOICE_BITS_PER_SECOND });
  /** @type {Promise<Blob>} */
  const recording = new Promise((resolve) =>
    recorder.addEventListener("dataavailable", ({ data }) => resolve(data)),
  );
  const startTime = performance.now();
  recorder.start();
  return async () => {
    const details = { duration_s: Math.ceil((performance.now() - startTime) / 1000) };
    recorder.stop();
    for (const track of stream.getTracks()) track.stop();
    const blob = await recording;
    const [type] = blob.type.split(";");
    return { file: new File([blob], `voice.${type.split("/")[1]}`, { type }), details };
  };
}
