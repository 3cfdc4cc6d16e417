/** The attachments of an entry. */

import {
  findPreviews,
  getFilePath,
  isAudio,
  isPicture,
  isVideo,
  readAttachments,
} from "../content.js";
import { html } from "../ui.js";
import { FileDownload } from "./download.js";
import { Picture } from "./picture.js";
import { Video } from "./video.js";
import { openViewer } from "./viewer.js";
import { AudioAttachment } from "./voice-note.js";

/**
 * A file that is shown, with the versions that accompany a picture.
 * @typedef {object} ShownFile
 * @property {Entry} entry
 * @property {Attachment} attachment
 * @property {string} path
 * @property {Attachment} [original]
 * @property {Attachment} [smallVersion]
 */

/**
 * @param {Entry} entry
 * @returns {ShownFile[]}
 */
export function listShownFiles(entry) {
  const attachments = readAttachments(entry);
  const previews = findPreviews(attachments);
  return attachments.flatMap((attachment, index) => {
    if (previews.includes(attachment)) return [];
    if (attachment.is_original && isPicture(attachments[index - 1])) return [];
    const next = attachments[index + 1];
    const original = next?.is_original ? next : undefined;
    return {
      entry,
      attachment,
      path: getFilePath(entry, attachment),
      original,
      smallVersion: previews[index],
    };
  });
}

/** @param {ShownFile} file */
function renderOtherFile({ entry, attachment, path }) {
  const props = { attachment, path };
  if (isAudio(attachment)) return html`<${AudioAttachment} ...${props} entry=${entry} />`;
  return html`${isVideo(attachment) && html`<${Video} ...${props} />`}<${FileDownload} ...${props} />`;
}

/** @param {Entry} entry */
export function renderAttachments(entry) {
  const files = listShownFiles(entry);
  const pictures = files.filter(({ attachment }) => isPicture(attachment));
  const layout = pictures.length > 1 ? "tile" : "inline";
  const elements = pictures.map(
    (file, index) =>
      html`<${Picture} file=${file} layout=${layout} enlarge=${() => openViewer(pictures, index)} />`,
  );
  const columnCount = pictures.length === 2 || pictures.length === 4 ? 2 : 3;
  return [
    layout === "tile"
      ? html`<div class="picture-grid" style=${{ "--columns": String(columnCount) }}>${elements}</div>`
      : elements,
    files.filter((file) => !pictures.includes(file)).map(renderOtherFile),
  ];
}
