/** Prepares pictures for thin links, and names media files. */

import { InputError } from "./errors.js";

/** Each member of the user's groups stores a profile photo, so it is encoded to fit this size. */
const PROFILE_PHOTO_BYTES = 2048;
/** The sides and qualities that are tried for it, in order. */
const PROFILE_PHOTO_STEPS = [
  [96, 0.7],
  [96, 0.5],
  [80, 0.5],
  [64, 0.5],
  [48, 0.4],
];
/** The longer side of a sent picture. */
const MAX_PICTURE_PIXELS = 1440;
/** A picture with a greater ratio of sides, such as a screenshot, is limited by its shorter side. */
const MAX_PHOTO_RATIO = 2;
const MAX_SHORTER_SIDE_PIXELS = 1080;
/** With the limit above, this stays within the 4096 x 4096 pixels of a canvas on iOS. */
const MAX_CANVAS_SIDE_PIXELS = 15_000;
/** How much of a file's start is searched for the marker of an animation. */
const HEADER_BYTES = 65_536;
/** GIF, a PNG with `acTL` before its data, a WebP with the `ANIM` chunk, or an AVIF sequence. */
const ANIMATION_PATTERN =
  /^(GIF8|.PNG(?:(?!IDAT).)*acTL|RIFF.{4}WEBPVP8X(?:(?!VP8[ L]).)*ANIM|.{4}ftypavis)/s;
const JPEG_QUALITY = 0.75;
/** A screenshot or drawing stays a PNG up to this size. */
const MAX_PNG_BYTES = 300_000;
/** A node prefetches a picture up to this size. A larger one gets a small version. */
const MAX_PREFETCHED_BYTES = 16_000;
const SMALL_VERSION_PIXELS = 160;
const SMALL_VERSION_QUALITY = 0.5;
/** The side of the square of colours that travels inside the entry. */
const PREVIEW_PIXELS = 5;
/** The extensions of media files for which a browser may report no type. */
const MEDIA_EXTENSIONS = {
  image: /\.(heic|heif|avif|jxl|dng|cr[23]|nef|arw|orf|raf|rw2|tiff?)$/i,
  video: /\.(mov|mp4|m4v|3gp|mkv|mts|m2ts|avi)$/i,
  audio: /\.(m4a|aac|amr|awb|3ga|caf|flac|opus|ogg|wma)$/i,
};
const NEUTRAL_STEMS = { image: "photo", video: "video", audio: "audio" };
/** A date, a time or a camera's counter: three digits in a row, or two numbers close together. */
const GENERATED_STEM_PATTERN = /\p{Nd}{3}|\p{Nd}\P{Nd}{1,6}\p{Nd}/u;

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
    Math.round(image.width * scale) || 1,
    Math.round(image.height * scale) || 1,
    isOpaque,
  );
}

/** @param {{width: number, height: number}} size */
export function isElongated({ width, height }) {
  return Math.max(width, height) > MAX_PHOTO_RATIO * Math.min(width, height);
}

/** @param {File} file */
function isRasterImage({ type }) {
  return type.startsWith("image/") && !type.includes("svg");
}

/** @param {File} file */
async function isAnimation(file) {
  const header = await file.slice(0, HEADER_BYTES).arrayBuffer();
  return ANIMATION_PATTERN.test(new TextDecoder("latin1").decode(header));
}

/**
 * Whether `preparePicture` reduces `file` in every browser.
 * @param {File} file
 */
export async function isResizable(file) {
  return /^image\/(avif|jpeg|png|webp)$/.test(file.type) && !(await isAnimation(file));
}

/**
 * Encodes a picture again at a small size, which also drops its location and other metadata. An
 * animation stays as it is.
 * @param {File} file
 * @returns {Promise<OutgoingFile[] | null>} The picture and, if it is large, its small version. `null` for a file
 * that is no picture.
 */
export async function preparePicture(file) {
  if (!isRasterImage(file)) return null;
  const image = await createImageBitmap(file).catch(() => null);
  if (!image) return null;
  try {
    const { file: encoded, ...size } = (await isAnimation(file))
      ? { file, width: image.width, height: image.height }
      : await encodePicture(image, file);
    const picture = { file: encoded, details: { ...size, preview: encodePreview(image) } };
    return encoded.size > MAX_PREFETCHED_BYTES
      ? [picture, await encodeSmallVersion(image)]
      : [picture];
  } finally {
    image.close();
  }
}

/**
 * @param {ImageBitmap} image
 * @param {File} source
 */
async function encodePicture(image, source) {
  const ratio = Math.max(image.width / image.height, image.height / image.width);
  const maxPixels = isElongated(image)
    ? Math.min(MAX_SHORTER_SIDE_PIXELS * ratio, MAX_CANVAS_SIDE_PIXELS)
    : MAX_PICTURE_PIXELS;
  const { canvas } = drawScaledImage(image, maxPixels);
  const png =
    source.type === "image/png" &&
    (await drawScaledImage(image, maxPixels, false).canvas.convertToBlob());
  const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
  const blob = png && png.size <= Math.max(MAX_PNG_BYTES, jpeg.size) ? png : jpeg;
  const name = blob === png ? source.name : `${source.name.replace(/\.[^.]*$/, "")}.jpg`;
  return {
    file: new File([blob], name, { type: blob.type }),
    width: canvas.width,
    height: canvas.height,
  };
}

/** @param {ImageBitmap} image */
async function encodeSmallVersion(image) {
  const { canvas } = drawScaledImage(image, SMALL_VERSION_PIXELS);
  const blob = await canvas.convertToBlob({ type: "image/jpeg", quality: SMALL_VERSION_QUALITY });
  const file = new File([blob], "preview.jpg", { type: blob.type });
  return { file, details: { is_preview: true } };
}

/**
 * Returns the central square of a picture as a small file in Base64.
 * @param {File} file
 */
export async function encodeProfilePhoto(file) {
  const image = await createImageBitmap(file).catch(() => null);
  if (!image) throw new InputError("errorPhoto");
  const side = Math.min(image.width, image.height);
  const [left, top] = [(image.width - side) >> 1, (image.height - side) >> 1];
  const square = await createImageBitmap(image, left, top, side, side);
  image.close();
  let blob = new Blob();
  for (const [pixels, quality] of PROFILE_PHOTO_STEPS) {
    const { canvas } = drawScaledImage(square, pixels);
    blob = await canvas.convertToBlob({ type: "image/webp", quality });
    // Safari encodes no WebP.
    if (blob.type !== "image/webp")
      blob = await canvas.convertToBlob({ type: "image/jpeg", quality });
    if (blob.size <= PROFILE_PHOTO_BYTES) break;
  }
  square.close();
  return btoa(String.fromCharCode(...new Uint8Array(await blob.arrayBuffer())));
}

/**
 * Returns the name under which `file` is sent. Cameras, recorders and screenshots put the time and
 * their make into the name, so such a name is replaced like the metadata inside the file.
 * @param {File} file
 */
export function getPublishedName({ name, type }) {
  const kind = /** @type {const} */ (["image", "video", "audio"]).find(
    (kind) =>
      type.startsWith(`${kind}/`) ||
      (!/^(image|video|audio)\//.test(type) && MEDIA_EXTENSIONS[kind].test(name)),
  );
  const extension = /\.(?!\d+$)[a-z\d]{1,5}$/i.exec(name)?.[0] ?? "";
  const stem = name.slice(0, name.length - extension.length);
  return kind && GENERATED_STEM_PATTERN.test(stem) ? NEUTRAL_STEMS[kind] + extension : name;
}

/** @param {ImageBitmap} image */
function encodePreview(image) {
  const context = drawImage(image, PREVIEW_PIXELS, PREVIEW_PIXELS, true);
  const { data } = context.getImageData(0, 0, PREVIEW_PIXELS, PREVIEW_PIXELS);
  return btoa(String.fromCharCode(...data.filter((_, index) => index % 4 < 3)));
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
