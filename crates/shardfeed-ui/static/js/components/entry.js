/** Posts, and the parts that they share with group messages. */

import { publishEntry } from "../api.js";
import { readAttachments, readId, readText } from "../content.js";
import { formatTimestamp, translate } from "../i18n.js";
import { refreshQueries, sendChange, status } from "../session.js";
import { html } from "../ui.js";
import { renderAttachments } from "./attachment.js";
import { copyText } from "./codes.js";
import { Button, renderHint, renderIconButton } from "./controls.js";
import { showMenu } from "./dialog.js";
import { renderIcon } from "./icons.js";
import { UserText } from "./text.js";
import { renderUserLink } from "./user.js";

/** @param {Entry} entry */
export function getEntryKey(entry) {
  return entry.entry_id;
}

/**
 * @param {Entry} entry
 * @param {object} options
 * @param {Child} [options.context] Replaces the link from a reply to its thread.
 * @param {boolean} [options.isExpanded]
 */
export function renderPost(entry, { context, isExpanded } = {}) {
  const { entry_id, reply_count, like_count, own_like_id } = entry;
  const threadLink =
    readId(entry.content.reply_to) &&
    html`<a class="muted" href="#/posts/${entry_id}">${translate("viewParent")}</a>`;
  const toggleLike = () =>
    own_like_id
      ? sendChange("DELETE", `/v1/entries/${own_like_id}`)
      : publishEntry({ purpose: "likes", content: { target: entry_id } }).then(refreshQueries);
  return html`
    <article class="card post stack">
      ${renderUserLink(entry.author, entry.author_name, formatTimestamp(entry.timestamp))}
      ${context ?? threadLink}
      ${renderBody(entry, isExpanded)}
      <footer class="row">
        <a class="button borderless" href="#/posts/${entry_id}" aria-label=${translate("replies", { count: reply_count })}>
          ${renderIcon("chats")}${reply_count || ""}
        </a>
        <${Button} class="borderless" aria-label=${translate("likes", { count: like_count })} aria-pressed=${Boolean(own_like_id)} action=${toggleLike}>
          ${renderIcon("like")}${like_count || ""}
        <//>
        <div class="grow" />
        ${renderDelivery(entry)}${renderMenuButton(entry)}
      </footer>
    </article>`;
}

/** @param {Entry} entry */
export function renderBody(entry, isExpanded = false) {
  const text = readText(entry);
  return [
    entry.forked && html`<p class="notice">${translate("forkedEntry")}</p>`,
    entry.late && renderHint(translate(entry.group_id ? "lateMessage" : "latePost")),
    entry.is_excerpt && renderHint(translate("excerpt")),
    text && html`<${UserText} text=${text} isExpanded=${isExpanded} />`,
    !text && readAttachments(entry).length === 0 && renderHint(translate("unsupportedContent")),
    renderAttachments(entry),
  ];
}

/** @param {Entry} entry */
export function renderDelivery({ author, stored_elsewhere, lacks_file, is_receipt_withdrawn }) {
  const state = stored_elsewhere ? "stored" : "saved";
  const label = lacks_file ? "savedWithoutFile" : is_receipt_withdrawn ? "receiptWithdrawn" : state;
  return (
    author === status.user_id &&
    html`<div class="row muted delivery">${renderIcon(state)}${translate(label)}</div>`
  );
}

/** @param {Entry} entry */
function renderMenuButton(entry) {
  const text = readText(entry);
  const commands = [
    Boolean(text) && isSecureContext && { label: translate("copy"), action: () => copyText(text) },
    entry.author === status.user_id && {
      label: translate("delete"),
      consequence: translate("deleteHint"),
      action: () => sendChange("DELETE", `/v1/entries/${entry.entry_id}`),
    },
  ];
  return (
    commands.some(Boolean) &&
    renderIconButton("more", translate("more"), () =>
      showMenu(translate(entry.group_id ? "message" : "thread"), commands),
    )
  );
}
