/** A picture that loads when it nears the screen. */

import { downloadFile } from "../api.js";
import { getFilePath, MAX_AUTOMATIC_BYTES } from "../content.js";
import { reportError } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { isAbortError } from "../locks.js";
import { isElongated, paintPreview } from "../media.js";
import { isSavingData } from "../prefetch.js";
import { nodeEvents } from "../session.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { renderButton } from "./controls.js";
import { cachedUrls, cacheUrl, FileDownload, useDownload } from "./download.js";

const RETRY_INTERVAL_MS = 10_000;
/** A picture is also tried again whenever a peer connects, or the page may have missed that. */
const RETRY_EVENT_TYPES = ["peers", "reset"];
const MAX_PREVIEW_BYTES = 64_000;
const MAX_PICTURE_HEIGHT = 360;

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
 * @param {import("./attachment.js").ShownFile} props.file
 * @param {"inline" | "tile" | "thumbnail" | "viewer"} props.layout A thumbnail loads only the small version.
 * @param {() => unknown} [props.enlarge]
 * @param {() => void} [props.handleLoad]
 */
export function Picture({
  file: { entry, attachment, path, smallVersion },
  layout,
  enlarge,
  handleLoad,
}) {
  const { blob_id, name, media_type, size, width, height, preview } = attachment;
  const download = useDownload(path);
  const frame = useRef(/** @type {HTMLElement | null} */ (null));
  const prefersSmallVersion = layout === "thumbnail" || (layout !== "viewer" && isSavingData());
  /** `waiting` is retried by itself, `manual` only on request. `broken` is not a picture. */
  const [state, setState] = useState(
    size > MAX_AUTOMATIC_BYTES || (smallVersion && prefersSmallVersion) ? "manual" : "new",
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
    for (const type of RETRY_EVENT_TYPES) nodeEvents.addEventListener(type, loadAutomatically);
    return () => {
      clearTimeout(timer);
      for (const type of RETRY_EVENT_TYPES) nodeEvents.removeEventListener(type, loadAutomatically);
    };
  }, [state, isNear, url]);

  if (state === "broken") return html`<${FileDownload} attachment=${attachment} path=${path} />`;
  // The declared size reserves the space, so that the list does not move when the picture arrives.
  const ratio = width && height ? Math.min(Math.max(width / height, 0.5), 3) : 4 / 3;
  const style = {
    aspectRatio: String(ratio),
    width: `${Math.min(MAX_PICTURE_HEIGHT * ratio, Math.max(width || 320, 180))}px`,
  };
  if (layout === "viewer" && url) {
    const toggleZoom = (/** @type {{currentTarget: Element}} */ event) =>
      event.currentTarget.classList.toggle("zoomed");
    return html`
      <div class="viewer ${isElongated(attachment) ? "elongated" : ""}" onClick=${toggleZoom}>
        <img src=${url} alt=${name} onLoad=${handleLoad} onError=${() => setState("broken")} />
      </div>`;
  }
  const label =
    state === "waiting"
      ? translate("pictureWaiting")
      : translate("loadPicture", { size: formatBytes(size) });
  const overlay =
    layout === "thumbnail"
      ? html`<button type="button" class="cover" title=${translate("enlarge")} onClick=${enlarge} />`
      : download.progress ||
        (state !== "new" && renderButton(label, () => loadPicture(), "overlay"));
  return html`
    <div ref=${frame} class="picture" style=${layout === "inline" || layout === "viewer" ? style : undefined}>
      ${
        url
          ? html`
          <button type="button" title=${translate("enlarge")} onClick=${enlarge}>
            <img src=${url} alt=${name} onError=${() => setState("broken")} />
          </button>`
          : html`
          <canvas ref=${(/** @type {HTMLCanvasElement | null} */ canvas) => void (canvas && paintPreview(canvas, preview))} />
          ${isNear && smallVersion && html`<${SmallVersion} attachment=${smallVersion} path=${getFilePath(entry, smallVersion)} attempt=${state} />`}
          ${overlay}`
      }
    </div>`;
}
