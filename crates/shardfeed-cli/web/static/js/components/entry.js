/** Posts and group messages. */

import { fetchList } from "../api.js";
import { readAttachments, readId, readString } from "../content.js";
import { createContainer, createElement } from "../dom.js";
import { formatTimestamp, translate } from "../i18n.js";
import { sendChange, status } from "../session.js";
import { createAttachment } from "./attachment.js";
import { createIconButton } from "./controls.js";
import { confirmAction } from "./dialog.js";
import { createIcon } from "./icons.js";
import { createList } from "./list.js";
import { createUserLink, createUserName } from "./user.js";

/**
 * Creates the list of posts that `/v1/timeline` returns for `parameters`.
 * @param {import("../api.js").Parameters} parameters
 * @param {string} emptyText
 */
export function createPostList(parameters, emptyText) {
  return createList({
    fetchItems: (itemCount) => fetchList("/v1/timeline", "entries", parameters, itemCount),
    renderItem: createPost,
    emptyText,
  });
}

/**
 * Creates the card of a post, or of a group message in search results.
 * @param {Entry} entry
 */
export function createPost(entry) {
  const parentId = readId(entry.content.reply_to);
  const parentHash = parentId && `#/posts/${parentId}`;
  const actions = entry.group_id
    ? [
        createElement(
          "a",
          { class: "button borderless", href: `#/groups/${entry.group_id}` },
          translate("openConversation"),
        ),
      ]
    : [createReplyLink(entry), createLikeButton(entry)];
  return createElement(
    "article",
    { class: "card post stack" },
    createUserLink(entry.author, entry.author_name ?? "", formatTimestamp(entry.timestamp)),
    parentHash &&
      parentHash !== location.hash &&
      createElement("a", { class: "muted", href: parentHash }, translate("viewParent")),
    ...createBody(entry),
    createElement(
      "footer",
      { class: "row" },
      ...actions,
      createContainer("grow"),
      ...createAuthorControls(entry),
    ),
  );
}

/** @param {Entry} entry */
export function createMessage(entry) {
  const isOwn = entry.author === status.user_id;
  return createElement(
    "article",
    { class: `card message stack ${isOwn ? "own" : ""}` },
    !isOwn &&
      createElement(
        "a",
        { href: `#/users/${entry.author}` },
        createUserName(entry.author, entry.author_name ?? ""),
      ),
    ...createBody(entry),
    createElement(
      "footer",
      { class: "row wrap muted" },
      formatTimestamp(entry.timestamp),
      ...createAuthorControls(entry),
    ),
  );
}

/** @param {Entry} entry */
function createBody(entry) {
  const text = readString(entry.content.text);
  const attachments = readAttachments(entry).map((attachment) =>
    createAttachment(attachment, entry.author),
  );
  return [
    entry.forked && createElement("p", { class: "notice" }, translate("forkedEntry")),
    text && createElement("p", { class: "text", dir: "auto" }, text),
    !text && attachments.length === 0 && createContainer("muted", translate("unsupportedContent")),
    ...attachments,
  ];
}

/** @param {Entry} entry */
function createReplyLink({ entry_id, reply_count }) {
  const attributes = {
    class: "button borderless",
    href: `#/posts/${entry_id}`,
    "aria-label": translate("replies", { count: reply_count }),
  };
  return createElement(
    "a",
    attributes,
    createIcon("chats"),
    reply_count > 0 && String(reply_count),
  );
}

/** @param {Entry} entry */
function createLikeButton({ entry_id, like_count, own_like_id }) {
  const button = createIconButton("like", translate("likes", { count: like_count }), async () => {
    if (own_like_id) await sendChange("DELETE", `/v1/entries/${own_like_id}`);
    else
      await sendChange("POST", "/v1/entries", { purpose: "likes", content: { target: entry_id } });
    // `own_like_id` is stale until the refresh replaces this button.
    button.inert = true;
  });
  button.setAttribute("aria-pressed", String(Boolean(own_like_id)));
  if (like_count > 0) button.append(String(like_count));
  return button;
}

/**
 * Creates the delivery state and the delete button of the user's own entries.
 * @param {Entry} entry
 */
function createAuthorControls(entry) {
  if (entry.author !== status.user_id) return [];
  const delivery = entry.stored_elsewhere ? "stored" : "saved";
  // Files are fetched on demand, so a receipt says nothing about them.
  const label =
    delivery === "stored" && readAttachments(entry).length > 0 ? "storedText" : delivery;
  const deleteEntry = () => sendChange("DELETE", `/v1/entries/${entry.entry_id}`);
  return [
    createContainer("row muted delivery", createIcon(delivery), translate(label)),
    createIconButton("delete", translate("delete"), () =>
      confirmAction(translate("delete"), translate("deleteHint"), deleteEntry),
    ),
  ];
}
