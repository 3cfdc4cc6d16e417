/**
 * Reads QR codes from pictures. The node's decoder misses a legible code if it misplaces a corner by one
 * pixel or takes data for a corner. Both depend on the pixel grid, so each attempt resamples differently.
 */

import { sendRequest } from "./api.js";
import { InputError } from "./errors.js";

/** Photos are scaled down to this many pixels on their longer side, before `SCALE_FACTORS` apply. */
const MAX_PHOTO_PIXELS = 1600;
/** Their count is coprime to the four rotations. The node decodes at most 2048 by 2048 pixels. */
const SCALE_FACTORS = [1, 1.25, 0.85, 1.1, 0.7, 1.17, 0.93];
const PHOTO_ATTEMPT_COUNT = 12;

/** @param {Blob} file */
export async function decodePhoto(file) {
  const image = await createImageBitmap(file).catch(() => null);
  try {
    for (let attemptIndex = 0; image && attemptIndex < PHOTO_ATTEMPT_COUNT; attemptIndex++) {
      const text = await decodeImage(image, MAX_PHOTO_PIXELS, attemptIndex);
      if (text !== null) return text;
    }
  } finally {
    image?.close();
  }
  throw new InputError("errorNoQrCode");
}

/**
 * Returns the text of the first QR code that one attempt finds in `image`.
 * @param {ImageBitmap} image
 * @param {number} maxPixels
 * @param {number} attemptIndex Selects the scale factor and the number of quarter turns.
 * @returns {Promise<string | null>}
 */
export async function decodeImage(image, maxPixels, attemptIndex) {
  const scale =
    Math.min(1, maxPixels / Math.max(image.width, image.height)) *
    SCALE_FACTORS[attemptIndex % SCALE_FACTORS.length];
  const sides = [image.width, image.height].map((side) => Math.ceil(side * scale));
  const [width, height] = attemptIndex % 2 === 0 ? sides : sides.reverse();
  const context = new OffscreenCanvas(width, height).getContext("2d");
  if (!context) throw new Error("the browser has no 2D canvas");
  Object.assign(context, { fillStyle: "white", imageSmoothingQuality: "high" });
  context.fillRect(0, 0, width, height);
  const transform = new DOMMatrix().translate(width / 2, height / 2).rotate(90 * attemptIndex);
  context.setTransform(transform.scale(scale));
  context.drawImage(image, -image.width / 2, -image.height / 2);
  const { data } = context.getImageData(0, 0, width, height);
  // The green channel approximates luminance.
  const pixels = new Uint8Array(width * height).map((_, index) => data[4 * index + 1]);
  const response = await sendRequest("POST", `/app/qr/decode?width=${width}`, pixels);
  return (await response.json()).text;
}
