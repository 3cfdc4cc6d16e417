/**
 * Downloads and their object URLs. An object URL has the app's origin, so it only ever gets a raster
 * image type, an audio or video type or `application/octet-stream`, whatever type the author declared.
 */

import { downloadFile } from "../api.js";
import { formatBytes, translate } from "../i18n.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { renderButton, renderIconButton } from "./controls.js";
import { renderIcon } from "./icons.js";

const SAVED_URL_LIFETIME_MS = 60_000;
const MAX_CACHED_URL_COUNT = 200;

/** The object URLs of pictures and voice notes by blob id, oldest first. @type {Map<string, string>} */
export const cachedUrls = new Map();

/**
 * @param {string} blobId
 * @param {Blob} blob
 */
export function cacheUrl(blobId, blob) {
  cachedUrls.set(blobId, URL.createObjectURL(blob));
  if (cachedUrls.size > MAX_CACHED_URL_COUNT) {
    const [[oldestId, oldestUrl]] = cachedUrls;
    cachedUrls.delete(oldestId);
    URL.revokeObjectURL(oldestUrl);
  }
}

/**
 * @param {Blob} blob
 * @param {string} fileName
 */
export function saveBlob(blob, fileName) {
  const url = URL.createObjectURL(blob.slice(0, blob.size, "application/octet-stream"));
  Object.assign(document.createElement("a"), { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), SAVED_URL_LIFETIME_MS);
}

/**
 * One download at a time, with its progress. It is cancelled when its component is removed; the
 * node keeps the blocks that it has fetched.
 * @param {string} path
 */
export function useDownload(path) {
  const [share, setShare] = useState(/** @type {number | null} */ (null));
  const controller = useRef(new AbortController());
  const cancel = () => controller.current.abort();
  useEffect(() => cancel, []);
  /**
   * @param {string} mediaType
   * @param {number} [maxBytes]
   */
  async function start(mediaType, maxBytes) {
    cancel();
    controller.current = new AbortController();
    const { signal } = controller.current;
    setShare(0);
    try {
      const priority = maxBytes ? "visible" : "requested";
      return await downloadFile(path, {
        mediaType,
        priority,
        maxBytes,
        signal,
        handleProgress: setShare,
      });
    } finally {
      if (controller.current.signal === signal) setShare(null);
    }
  }
  const progress =
    share !== null &&
    html`
      <div class="row transfer">
        <progress class="grow" aria-label=${translate("downloading")} value=${share || undefined} />
        ${renderIconButton("close", translate("cancel"), cancel)}
      </div>`;
  return { start, progress };
}

/** @param {{attachment: Attachment, path: string, label?: string}} props */
export function FileDownload({ attachment, path, label }) {
  const download = useDownload(path);
  const saveFile = async () => {
    const blob = await download.start("application/octet-stream");
    if (blob) saveBlob(blob, attachment.name);
  };
  const content = html`
    ${renderIcon("download")}
    <bdi class="truncate">${label ?? attachment.name}</bdi>
    <span class="tag">${formatBytes(attachment.size)}</span>`;
  return html`<div>${renderButton(content, saveFile, "attachment")}${download.progress}</div>`;
}
