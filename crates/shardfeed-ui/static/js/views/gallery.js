/** The pictures and videos of one chat, newest first. */

import { fetchList } from "../api.js";
import { listShownFiles } from "../components/attachment.js";
import { renderIcon } from "../components/icons.js";
import { renderList, useList } from "../components/list.js";
import { Picture } from "../components/picture.js";
import { Screen } from "../components/screen.js";
import { openViewer } from "../components/viewer.js";
import { isPicture, isVideo } from "../content.js";
import { formatBytes, translate } from "../i18n.js";
import { html } from "../ui.js";

/**
 * @param {string} group_id
 * @param {number} entryCount
 */
async function fetchFiles(group_id, entryCount) {
  const parameters = { group_id, only_media: true, include_excerpts: true };
  /** @type {Page<Entry>} */
  const page = await fetchList("/v1/timeline", "entries", parameters, entryCount);
  const items = page.items.flatMap((entry) =>
    listShownFiles(entry)
      .filter(({ attachment }) => isPicture(attachment) || isVideo(attachment))
      .map((file, index) => ({ ...file, key: `${entry.entry_id} ${index}` })),
  );
  return { ...page, items };
}

/** @param {{id: string}} props */
export function GalleryView({ id }) {
  const list = useList("gallery", (entryCount) => fetchFiles(id, entryCount));
  const files = list.items ?? [];
  /** @param {(typeof files)[number]} file */
  const renderItem = (file) => {
    const enlarge = () => openViewer(files, files.indexOf(file), true);
    const size = formatBytes(file.attachment.size);
    return isVideo(file.attachment)
      ? html`<div class="picture"><button type="button" class="overlay" aria-label=${translate("playVideo", { size })} onClick=${enlarge}>${renderIcon("play")}${size}</button></div>`
      : html`<${Picture} file=${file} layout="thumbnail" enlarge=${enlarge} />`;
  };
  return html`
    <${Screen} title=${translate("gallery")} parentHash="#/groups/${id}">
      ${renderList(list, { getKey: (file) => file.key, renderItem, empty: translate("emptyGallery"), className: "picture-grid" })}
    <//>`;
}
