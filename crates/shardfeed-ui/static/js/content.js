/** Reads the conventional fields of entry content, which may hold any JSON. */

import { translate } from "./i18n.js";

/** The most attachments shown for one entry: 20 files, each with its original and its preview. */
const MAX_ATTACHMENT_COUNT = 60;
const PICTURE_TYPES = [
  "image/apng",
  "image/avif",
  "image/gif",
  "image/jpeg",
  "image/png",
  "image/webp",
];
const AUDIO_TYPES = [
  "audio/3gpp",
  "audio/aac",
  "audio/amr",
  "audio/flac",
  "audio/mp4",
  "audio/mpeg",
  "audio/ogg",
  "audio/wav",
  "audio/webm",
];
const VIDEO_TYPES = ["video/3gpp", "video/mp4", "video/quicktime", "video/webm"];
/** The types that browsers and operating systems report in place of the registered ones. */
const TYPE_ALIASES = new Map([
  ["audio/aac-adts", "audio/aac"],
  ["audio/m4a", "audio/mp4"],
  ["audio/mp3", "audio/mpeg"],
  ["audio/opus", "audio/ogg"],
  ["audio/vnd.dlna.adts", "audio/aac"],
  ["audio/vnd.wave", "audio/wav"],
  ["audio/wave", "audio/wav"],
]);
/** Larger files are fetched only when the user asks. */
export const MAX_AUTOMATIC_BYTES = 1_000_000;

/** @param {unknown} value */
export function readString(value) {
  return typeof value === "string" ? value : "";
}

/**
 * Returns `value` if it is an id, which makes it safe in a URL path, and `null` otherwise.
 * @param {unknown} value
 */
export function readId(value) {
  return typeof value === "string" && /^[0-9a-f]{64}$/.test(value) ? value : null;
}

/**
 * @param {Entry} entry
 * @returns {Attachment[]}
 */
export function readAttachments({ content: { attachments } }) {
  if (!Array.isArray(attachments)) return [];
  return attachments
    .filter((attachment) => readId(attachment?.blob_id))
    .slice(0, MAX_ATTACHMENT_COUNT)
    .map((attachment) => ({
      blob_id: attachment.blob_id,
      name: readString(attachment.name) || attachment.blob_id.slice(0, 8),
      media_type: readMediaType(attachment.media_type),
      size: readCount(attachment.size),
      width: readCount(attachment.width),
      height: readCount(attachment.height),
      duration_s: readCount(attachment.duration_s),
      preview: readString(attachment.preview),
      is_original: attachment.is_original === true,
      is_preview: attachment.is_preview === true,
    }));
}

/** @param {unknown} value */
function readMediaType(value) {
  const type = readString(value)
    .split(";")[0]
    .trim()
    .toLowerCase()
    .replace(/^audio\/x-/, "audio/");
  return TYPE_ALIASES.get(type) ?? type;
}

/** @param {unknown} value */
function readCount(value) {
  return Number.isSafeInteger(value) ? Math.max(Number(value), 0) : 0;
}

/**
 * Returns the present text of `entry`, which is that of its edit if it has one.
 * @param {Entry} entry
 */
export function readText({ edited_text, content }) {
  return edited_text ?? readString(content.text);
}

/** @param {Quote} quote */
export function summarizeQuote({ text, media_type }) {
  if (text) return text;
  return media_type === null
    ? translate("unsupportedContent")
    : formatKind({ media_type: readMediaType(media_type) });
}

/**
 * Returns one line that stands for `entry` in a list.
 * @param {Entry} entry
 */
export function summarizeEntry(entry) {
  const [attachment] = readAttachments(entry);
  return readText(entry).slice(0, 200) || (attachment ? formatKind(attachment) : "");
}

/**
 * Returns the whole text of `entry` and a line for each of its files, for a user who decides whether to publish it.
 * @param {Entry} entry
 */
export function describeContent(entry) {
  const attachments = readAttachments(entry);
  const previews = findPreviews(attachments);
  const files = attachments
    .filter((file) => !previews.includes(file))
    .map((file) => `${formatKind(file)} ${file.name}`);
  const lines = [readText(entry), ...files].filter(Boolean);
  return lines.join("\n") || JSON.stringify(entry.content).slice(0, 200);
}

/** @param {{media_type: string}} attachment */
function formatKind({ media_type }) {
  const kind = media_type.split("/")[0];
  return translate(
    kind === "image"
      ? "summaryPicture"
      : kind === "audio"
        ? "summaryVoice"
        : kind === "video"
          ? "summaryVideo"
          : "summaryFile",
  );
}

/**
 * @param {Entry} entry
 * @param {Attachment} attachment
 */
export function getFilePath({ author }, { blob_id }) {
  return `/v1/blobs/${blob_id}?author=${author}`;
}

/** @param {Attachment | undefined} attachment */
export function isPicture(attachment) {
  return (
    !!attachment && hasPictureType(attachment) && !attachment.is_original && !attachment.is_preview
  );
}

/**
 * Returns, by index, the small version of each picture. It follows the picture or its original.
 * @param {Attachment[]} attachments
 */
export function findPreviews(attachments) {
  return attachments.map((attachment, index) => {
    const next = attachments[index + (attachments[index + 1]?.is_original ? 2 : 1)];
    return isPicture(attachment) && next?.is_preview && hasPictureType(next) ? next : undefined;
  });
}

/** @param {Attachment} attachment */
function hasPictureType({ media_type }) {
  return PICTURE_TYPES.includes(media_type);
}

/** @param {Attachment} attachment */
export function isAudio({ media_type }) {
  return AUDIO_TYPES.includes(media_type);
}

/** @param {Attachment} attachment */
export function isVideo({ media_type }) {
  return VIDEO_TYPES.includes(media_type);
}
