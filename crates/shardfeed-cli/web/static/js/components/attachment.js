/**
 * Pictures and files. An object URL has the app's origin, so it only ever gets a raster image type
 * or `application/octet-stream`, whatever type the author declared.
 */

import { appendQuery, sendRequest } from "../api.js";
import { createContainer, createElement } from "../dom.js";
import { formatBytes } from "../i18n.js";
import { createButton } from "./controls.js";
import { createIcon } from "./icons.js";

const PICTURE_TYPES = ["image/avif", "image/gif", "image/jpeg", "image/png", "image/webp"];
/** Larger pictures are fetched only when the user downloads them. */
const MAX_INLINE_PICTURE_BYTES = 20_000_000;
const INITIAL_RETRY_DELAY_MS = 15_000;
const DOWNLOAD_URL_LIFETIME_MS = 60_000;
const MAX_CACHED_PICTURE_COUNT = 100;

/** Object URLs by blob id, oldest first. @type {Map<string, string>} */
const pictureUrls = new Map();

/**
 * @param {File} file
 * @param {string} [groupId]
 * @returns {Promise<Attachment>}
 */
export async function uploadAttachment(file, groupId) {
  const response = await sendRequest("POST", appendQuery("/v1/blobs", { group_id: groupId }), file);
  const { blob_id } = await response.json();
  return { blob_id, name: file.name, media_type: file.type, size: file.size };
}

/**
 * Creates a download button, which a picture replaces once it has loaded.
 * @param {Attachment} attachment
 * @param {string} author
 */
export function createAttachment(attachment, author) {
  const path = appendQuery(`/v1/blobs/${attachment.blob_id}`, { author });
  const button = createButton(
    createIcon("download"),
    () => downloadFile(path, attachment.name),
    "attachment",
  );
  button.append(
    createElement("bdi", { class: "truncate" }, attachment.name),
    createElement("span", { class: "tag" }, formatBytes(attachment.size)),
  );
  const container = createContainer("row", button);
  if (
    PICTURE_TYPES.includes(attachment.media_type) &&
    attachment.size <= MAX_INLINE_PICTURE_BYTES
  ) {
    const picture = createElement("img", { class: "picture", alt: attachment.name });
    picture.addEventListener("load", () => button.replaceWith(picture));
    /** @param {number} retryDelayMs */
    const loadPicture = (retryDelayMs) =>
      enqueueFetch(async () => {
        try {
          if (container.isConnected) picture.src = await fetchPicture(path, attachment);
        } catch (error) {
          console.info("picture is unavailable", error);
          setTimeout(loadPicture, retryDelayMs, retryDelayMs * 2);
        }
      });
    const cachedUrl = pictureUrls.get(attachment.blob_id);
    if (cachedUrl) picture.src = cachedUrl;
    else loadPicture(INITIAL_RETRY_DELAY_MS);
    if (picture.naturalWidth > 0) button.replaceWith(picture);
  }
  return container;
}

/**
 * A browser opens six connections per host. Pictures use at most two, so that files whose holders
 * are out of reach cannot block API calls.
 */
const fetchQueues = [Promise.resolve(), Promise.resolve()];

/** @param {() => Promise<void>} task It must not reject. */
function enqueueFetch(task) {
  fetchQueues.reverse();
  fetchQueues[0] = fetchQueues[0].then(task);
}

/**
 * @param {string} path
 * @param {Attachment} attachment
 */
async function fetchPicture(path, attachment) {
  const cachedUrl = pictureUrls.get(attachment.blob_id);
  if (cachedUrl) return cachedUrl;
  const response = await sendRequest("GET", path);
  const byteCount = Number(response.headers.get("content-length"));
  if (byteCount > MAX_INLINE_PICTURE_BYTES) {
    await response.body?.cancel();
    throw new Error(`the file has ${byteCount} bytes but its entry declares ${attachment.size}`);
  }
  const url = URL.createObjectURL(
    new Blob([await response.blob()], { type: attachment.media_type }),
  );
  pictureUrls.set(attachment.blob_id, url);
  if (pictureUrls.size > MAX_CACHED_PICTURE_COUNT) {
    const [[oldestId, oldestUrl]] = pictureUrls;
    pictureUrls.delete(oldestId);
    URL.revokeObjectURL(oldestUrl);
  }
  return url;
}

/**
 * @param {string} path
 * @param {string} fileName
 */
async function downloadFile(path, fileName) {
  const response = await sendRequest("GET", path);
  const url = URL.createObjectURL(
    new Blob([await response.blob()], { type: "application/octet-stream" }),
  );
  createElement("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_URL_LIFETIME_MS);
}
