/** Shows pictures and videos on the whole screen, one at a time. */

import { getFilePath, isVideo } from "../content.js";
import { translate } from "../i18n.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { renderButton, renderLink } from "./controls.js";
import { openDialog } from "./dialog.js";
import { cachedUrls, FileDownload } from "./download.js";
import { renderIcon } from "./icons.js";
import { Picture } from "./picture.js";
import { Video } from "./video.js";

const MIN_SWIPE_PIXELS = 60;

/** @typedef {import("./attachment.js").ShownFile} ShownFile */

/** @param {{files: ShownFile[], firstIndex: number, hasChatLink: boolean, close: () => void}} props */
function Viewer({ files, firstIndex, hasChatLink, close }) {
  const [index, setIndex] = useState(firstIndex);
  const [, setRevision] = useState(0);
  const moveIndex = (/** @type {number} */ step) =>
    setIndex((index) => Math.max(0, Math.min(index + step, files.length - 1)));
  useEffect(() => {
    /** @param {KeyboardEvent} event */
    const handleKey = ({ key, target }) =>
      target instanceof HTMLVideoElement ||
      moveIndex(Number(key === "ArrowRight") - Number(key === "ArrowLeft"));
    document.addEventListener("keydown", handleKey);
    return () => document.removeEventListener("keydown", handleKey);
  }, []);
  const swipeStart = useRef(/** @type {Touch | null} */ (null));
  /** @param {TouchEvent & {target: Element}} event */
  const startSwipe = ({ touches, target }) => {
    // A drag pans an enlarged picture, and seeks in a video.
    const isTaken = target.closest(".zoomed, video") || (visualViewport?.scale ?? 1) > 1;
    swipeStart.current = touches.length === 1 && !isTaken ? touches[0] : null;
  };
  /** @param {TouchEvent} event */
  const endSwipe = ({ changedTouches }) => {
    const [start, end] = [swipeStart.current, changedTouches[0]];
    if (!start) return;
    const [width, height] = [start.clientX - end.clientX, start.clientY - end.clientY];
    if (Math.abs(width) > Math.max(MIN_SWIPE_PIXELS, Math.abs(height))) moveIndex(Math.sign(width));
  };
  /**
   * @param {"previousPicture" | "nextPicture"} key
   * @param {number} step
   */
  const renderStepButton = (key, step) => html`
    <button type="button" aria-label=${translate(key)} disabled=${!files[index + step]} onClick=${() => moveIndex(step)}>
      ${renderIcon(step < 0 ? "back" : "forward")}
    </button>`;
  const file = files[index];
  const { entry, attachment, path, original } = file;
  const url = cachedUrls.get(attachment.blob_id);
  return html`
    <div class="stage" key=${index} onTouchStart=${startSwipe} onTouchEnd=${endSwipe}>
      ${
        isVideo(attachment)
          ? html`<${Video} attachment=${attachment} path=${path} />`
          : html`<${Picture} file=${file} layout="viewer" handleLoad=${() => setRevision((revision) => revision + 1)} />`
      }
    </div>
    ${files.length > 1 && html`<div class="row steps">${renderStepButton("previousPicture", -1)}<span role="status">${index + 1} / ${files.length}</span>${renderStepButton("nextPicture", 1)}</div>`}
    <div class="row wrap actions">
      ${original && html`<${FileDownload} key=${original.blob_id} attachment=${original} path=${getFilePath(entry, original)} label=${translate("saveOriginal")} />`}
      ${isVideo(attachment) && html`<${FileDownload} key=${path} attachment=${attachment} path=${path} label=${translate("save")} />`}
      ${hasChatLink && renderLink(translate("showInChat"), `#/groups/${entry.group_id}/${entry.entry_id}`)}
      ${url && html`<a class="button" href=${url} download=${attachment.name}>${translate("save")}</a>`}
      ${renderButton(translate("close"), close)}
    </div>`;
}

/**
 * @param {ShownFile[]} files
 * @param {number} firstIndex
 * @param {boolean} hasChatLink Whether each file leads to its message.
 */
export function openViewer(files, firstIndex, hasChatLink = false) {
  openDialog(
    files.length > 1 ? translate("gallery") : files[0].attachment.name,
    (close) =>
      html`<${Viewer} files=${files} firstIndex=${firstIndex} hasChatLink=${hasChatLink} close=${close} />`,
    "fullscreen",
  );
}
