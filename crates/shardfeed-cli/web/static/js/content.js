/** Reads the conventional fields of entry content, which may hold any JSON. */

export const MAX_ATTACHMENT_COUNT = 20;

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
    .map(({ blob_id, name, media_type, size }) => ({
      blob_id,
      name: readString(name) || blob_id,
      media_type: readString(media_type),
      size: Number.isSafeInteger(size) ? size : 0,
    }));
}
