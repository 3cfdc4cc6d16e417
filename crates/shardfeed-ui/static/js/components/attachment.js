/** The attachments of an entry, and pictures. */

import { downloadFile } from "../api.js";
import {
  findPreviews,
  getFilePath,
  isAudio,
  isPicture,
  MAX_AUTOMATIC_BYTES,
  readAttachments,
} from "../content.js";
import { reportError } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { isAbortError } from "../locks.js";
import { isElongated, paintPreview } from "../media.js";
import { isSavingData } from "../prefetch.js";
import { nodeEvents } from "../session.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { renderButton } from "./controls.js";
import { openDialog } from "./dialog.js";
import { cachedUrls, cacheUrl, FileDownload, useDownload } from "./download.js";
import { AudioAttachment } from "./voice-note.js";

/** A picture is also tried again whenever a peer connects. */
const RETRY_INTERVAL_MS = 10_000;
const MAX_PREVIEW_BYTES = 64_000;
const MAX_PICTURE_HEIGHT = 360;

/** @param {Entry} entry */
export function renderAttachments(entry) {
  const attachments = readAttachments(entry);
  const previews = findPreviews(attachments);
  return attachments.map((attachment, index) => {
    if (previews.includes(attachment)) return null;
    const props = { attachment, path: getFilePath(entry, attachment) };
    if (attachment.is_original && isPicture(attachments[index - 1])) return null;
    if (isAudio(attachment)) return html`<${AudioAttachment} ...${props} entry=${entry} />`;
    if (!isPicture(attachment)) return html`<${FileDownload} ...${props} />`;
    const next = attachments[index + 1];
    const original =
      next?.is_original &&
      html`<${FileDownload} attachment=${next} path=${getFilePath(entry, next)} label=${translate("saveOriginal")} />`;
    const preview = previews[index];
    const smallVersion = preview && { attachment: preview, path: getFilePath(entry, preview) };
    return html`<${Picture} ...${props} original=${original} smallVersion=${smallVersion} />`;
  });
}

/**
 * Covers the blur of a picture that has not arrived. It stays empty while no holder is in reach.
 * @param {{attachment: Attachment, path: string, attempt: string}} props `attempt` changes for a retry.
 */
function SmallVersion({ attachment: { blob_id, media_type }, path, attempt }) {
  const [url, setUrl] = useState(cachedUrls.get(blob_id));
  const controller = useRef(new AbortController());
  const isLoading = useRef(false);
  useEffect(() => () => controller.current.abort(), []);
  useEffect(() => {
    if (url || isLoading.current) return;
    isLoading.current = true;
    const { signal } = controller.current;
    downloadFile(path, {
      mediaType: media_type,
      priority: "preview",
      maxBytes: MAX_PREVIEW_BYTES,
      signal,
    })
      .then((blob) => {
        if (blob) cacheUrl(blob_id, blob);
        setUrl(cachedUrls.get(blob_id));
      })
      .catch((error) => isAbortError(error) || console.info("cannot load a preview", error))
      .finally(() => {
        isLoading.current = false;
      });
  }, [attempt]);
  return url && html`<img class="small-version" src=${url} alt="" />`;
}

/**
 * @param {object} props
 * @param {Attachment} props.attachment
 * @param {string} props.path
 * @param {Child} props.original
 * @param {{attachment: Attachment, path: string}} [props.smallVersion]
 */
function Picture({ attachment, path, original, smallVersion }) {
  const { blob_id, name, media_type, size, width, height, preview } = attachment;
  const download = useDownload(path);
  const frame = useRef(/** @type {HTMLElement | null} */ (null));
  /** `waiting` is retried by itself, `manual` only on request. `broken` is not a picture. */
  const [state, setState] = useState(
    size > MAX_AUTOMATIC_BYTES || (smallVersion && isSavingData()) ? "manual" : "new",
  );
  const [isNear, setNear] = useState(false);
  const url = cachedUrls.get(blob_id);

  /** @param {number} [maxBytes] */
  async function loadPicture(maxBytes) {
    setState("loading");
    try {
      const blob = await download.start(media_type, maxBytes);
      if (blob) cacheUrl(blob_id, blob);
      setState(blob ? "new" : "manual");
    } catch (error) {
      setState(maxBytes && !isAbortError(error) ? "waiting" : "manual");
      if (!maxBytes) reportError(error);
    }
  }

  useEffect(() => {
    const options = { root: frame.current?.closest("main"), rootMargin: "600px" };
    const observer = new IntersectionObserver(
      (entries) => setNear(entries.at(-1)?.isIntersecting ?? false),
      options,
    );
    if (frame.current) observer.observe(frame.current);
    return () => observer.disconnect();
  }, []);
  useEffect(() => {
    if (url || !isNear) return;
    const loadAutomatically = () => loadPicture(MAX_AUTOMATIC_BYTES);
    if (state === "new") loadAutomatically();
    if (state !== "waiting") return;
    const timer = setTimeout(loadAutomatically, RETRY_INTERVAL_MS);
    nodeEvents.addEventListener("peers", loadAutomatically);
    return () => {
      clearTimeout(timer);
      nodeEvents.removeEventListener("peers", loadAutomatically);
    };
  }, [state, isNear, url]);

  if (state === "broken") return html`<${FileDownload} attachment=${attachment} path=${path} />`;
  // The declared size reserves the space, so that the list does not move when the picture arrives.
  const ratio = width && height ? Math.min(Math.max(width / height, 0.5), 3) : 4 / 3;
  const style = {
    aspectRatio: String(ratio),
    width: `${Math.min(MAX_PICTURE_HEIGHT * ratio, Math.max(width || 320, 180))}px`,
  };
  const enlargePicture = () =>
    openDialog(
      name,
      (close) => html`
        <div class="viewer ${isElongated(attachment) ? "elongated" : ""}" onClick=${(/** @type {{currentTarget: Element}} */ event) => event.currentTarget.classList.toggle("zoomed")}>
          <img src=${url} alt=${name} />
        </div>
        <div class="row wrap actions">
          ${original}
          <a class="button" href=${url} download=${name}>${translate("save")}</a>
          ${renderButton(translate("close"), close)}
        </div>`,
      "fullscreen",
    );
  const label =
    state === "waiting"
      ? translate("pictureWaiting")
      : translate("loadPicture", { size: formatBytes(size) });
  return html`
    <div ref=${frame} class="picture" style=${style}>
      ${
        url
          ? html`
          <button type="button" title=${translate("enlarge")} onClick=${enlargePicture}>
            <img src=${url} alt=${name} onError=${() => setState("broken")} />
          </button>`
          : html`
          <canvas ref=${(/** @type {HTMLCanvasElement | null} */ canvas) => void (canvas && paintPreview(canvas, preview))} />
          ${isNear && smallVersion && html`<${SmallVersion} ...${smallVersion} attempt=${state} />`}
          ${download.progress || (state !== "new" && renderButton(label, () => loadPicture(), "overlay"))}`
      }
    </div>`;
}
