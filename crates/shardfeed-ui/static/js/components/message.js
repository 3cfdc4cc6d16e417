/** A message in a chat, with its quote, reactions and menu. */

import { fetchList } from "../api.js";
import { readAttachments, readText, summarizeQuote } from "../content.js";
import { showToast } from "../errors.js";
import { formatTimestamp, translate } from "../i18n.js";
import { getLabelScope } from "../labels.js";
import { sendChange, status } from "../session.js";
import { html } from "../ui.js";
import { addTitle, formatTitle } from "../views/chats.js";
import { mentionUser, quoteMessage } from "./chat-composer.js";
import { copyText } from "./codes.js";
import { Button, renderButton, renderHint, renderIconButton } from "./controls.js";
import { openDialog, renderMenuItems, showFormDialog } from "./dialog.js";
import { renderBody, renderDelivery } from "./entry.js";
import { createHideCommand, createMuteCommand, createReportCommand } from "./moderation.js";
import { getMessagePath, renderPoll, renderSignUp, showResponses } from "./responses.js";
import { InlineUser, renderChatAvatar, renderUserAvatar, renderUserName } from "./user.js";

const EMOJIS = ["👍", "❤️", "😄", "🙏", "😮", "😢"];
/** A message shows this many different reactions. Its list of responses has all. */
const MAX_SHOWN_REACTION_COUNT = 8;

/**
 * @param {Entry} entry
 * @param {Group} group
 * @param {(entryId: string) => void} showOriginal
 */
export function renderMessage(entry, group, showOriginal) {
  const { author, author_name, content, quote, poll, sign_up } = entry;
  const isOwn = author === status.user_id;
  const hasSender = !isOwn && !group.direct_user_id;
  const mentions = Array.isArray(content.mentions) ? content.mentions : [];
  const isMentioned = !isOwn && (entry.mentions_everyone || mentions.includes(status.user_id));
  const isPlain = !quote && !poll && !sign_up && readAttachments(entry).length === 0;
  const profileHash = `#/users/${author}`;
  return html`
    <div class="row message-row ${isOwn ? "own" : ""}">
      ${hasSender && html`<a href=${profileHash} tabindex="-1" aria-hidden="true">${renderUserAvatar(author, author_name, group.group_id)}</a>`}
      <article class="card message stack ${isPlain ? "plain" : ""} ${isMentioned ? "mentioned" : ""}">
        ${hasSender && html`<a class="row wrap sender" href=${profileHash}>${renderUserName(author, author_name, group.group_id)}</a>`}
        ${content.is_forwarded === true && renderHint(translate("forwarded"))}
        ${quote && renderQuote(quote, group, showOriginal)}
        ${renderBody(entry)}
        ${poll && renderPoll(entry, poll, canRespond(group))}
        ${sign_up && renderSignUp(entry, sign_up, canRespond(group))}
        ${renderReactions(entry, group)}
        <footer class="row wrap muted">
          ${entry.edited_text !== null && html`<span>${translate("edited")}</span>`}
          ${formatTimestamp(entry.timestamp)}${renderDelivery(entry)}
          ${renderIconButton("more", translate("more"), () => showMessageMenu(entry, group))}
        </footer>
      </article>
    </div>`;
}

/**
 * Whether the user can react, vote and confirm, which a restriction on posting allows.
 * @param {Group} group
 */
export function canRespond({ state, is_hidden, is_partner_blocked }) {
  const isDeviceActive = !status.is_removed && !status.is_suspended;
  return state === "member" && !is_hidden && !is_partner_blocked && isDeviceActive;
}

/**
 * @param {Quote} quote
 * @param {Group} group
 * @param {(entryId: string) => void} showOriginal
 */
export function renderQuote(quote, group, showOriginal) {
  if (quote.state !== "shown")
    return html`<p class="quote muted">${translate(`quote_${quote.state}`)}</p>`;
  const name = html`<${InlineUser} userId=${quote.author} name=${quote.author_name} groupId=${getLabelScope(group)} />`;
  const label = html`<span>${name}: <bdi>${summarizeQuote(quote)}</bdi></span>`;
  return renderButton(label, () => showOriginal(quote.entry_id), "quote muted");
}

/**
 * Sets the user's reaction to `emoji`, or withdraws it if it is that one.
 * @param {Entry} entry
 * @param {string} emoji
 */
function toggleReaction(entry, emoji) {
  const path = getMessagePath(entry, "reaction");
  return entry.reactions.some((reaction) => reaction.is_own && reaction.emoji === emoji)
    ? sendChange("DELETE", path)
    : sendChange("PUT", path, { emoji });
}

/**
 * @param {Entry} entry
 * @param {Group} group
 */
function renderReactions(entry, group) {
  const buttons = entry.reactions.slice(0, MAX_SHOWN_REACTION_COUNT).map(
    ({ emoji, user_count, is_own }) => html`
      <${Button} key=${emoji} aria-pressed=${is_own} disabled=${!canRespond(group)} action=${() => toggleReaction(entry, emoji)}>
        ${emoji} ${user_count}
      <//>`,
  );
  return buttons.length > 0 && html`<div class="row wrap reactions">${buttons}</div>`;
}

/** @param {Entry} entry */
function showEditDialog(entry) {
  const field = html`<textarea name="text" rows="4" dir="auto" required aria-label=${translate("message")} defaultValue=${readText(entry)} />`;
  showFormDialog(translate("editMessage"), translate("save"), field, ({ text }) =>
    text === readText(entry) ? null : sendChange("PUT", getMessagePath(entry, "text"), { text }),
  );
}

/** @param {Entry} entry */
async function showForwardDialog(entry) {
  /** @type {Page<Chat>} */
  const { items } = await fetchList("/v1/chats", "chats");
  const chats = await Promise.all(items.filter((chat) => chat.can_post).map(addTitle));
  openDialog(translate("forwardTo"), (close) => [
    chats.map((chat) =>
      renderButton(
        html`${renderChatAvatar(chat)}<bdi class="truncate">${formatTitle(chat)}</bdi>`,
        () =>
          showFormDialog(
            translate("forward"),
            translate("forward"),
            html`<p>${translate("forwardHint", { chat: formatTitle(chat) })}</p>`,
            async () => {
              const body = { group_id: chat.group_id };
              await sendChange("POST", getMessagePath(entry, "forward"), body);
              close();
              showToast(translate("forwarded"));
            },
          ),
        "choice",
      ),
    ),
    renderButton(translate("cancel"), close, "borderless"),
  ]);
}

/**
 * @param {Entry} entry
 * @param {Group} group
 */
function listCommands(entry, group) {
  const { entry_id, author, author_name } = entry;
  const text = readText(entry);
  const isOwn = author === status.user_id;
  const isKnownType = Boolean(text) || readAttachments(entry).length > 0;
  const canPost = group.can_post && canRespond(group);
  const isAdmin = !group.direct_user_id && group.state === "member" && group.role === "admin";
  const groupPath = `/v1/groups/${group.group_id}`;
  return [
    canPost && { label: translate("quote"), action: () => quoteMessage(group, entry) },
    canPost &&
      !isOwn &&
      !group.direct_user_id && {
        label: translate("mention"),
        action: () => mentionUser(group, { user_id: author, name: author_name }),
      },
    Boolean(text) && isSecureContext && { label: translate("copy"), action: () => copyText(text) },
    isKnownType && { label: translate("forward"), action: () => showForwardDialog(entry) },
    canPost &&
      isOwn &&
      isKnownType &&
      !entry.poll &&
      !entry.sign_up && { label: translate("editMessage"), action: () => showEditDialog(entry) },
    entry.reactions.length > 0 && {
      label: translate("showReactions"),
      action: () => showResponses(entry, "reactions"),
    },
    isAdmin &&
      isKnownType && {
        label: translate("pinAnnouncement"),
        consequence: translate("pinAnnouncementHint"),
        action: () => sendChange("PUT", `${groupPath}/announcement`, { entry_id }),
      },
    isOwn && {
      label: translate("delete"),
      consequence: translate("recallHint"),
      action: () => sendChange("POST", getMessagePath(entry, "recall")),
    },
    !isAdmin && !isOwn && !group.direct_user_id && canRespond(group) && createReportCommand(entry),
    isAdmin && !isOwn && createMuteCommand(group, { user_id: author, name: author_name }),
    isAdmin && !isOwn && createHideCommand(group, entry_id),
    isAdmin &&
      !isOwn && {
        label: translate("hideAuthor"),
        consequence: translate("hideAuthorHint"),
        action: () => sendChange("PUT", `${groupPath}/hidden/authors/${author}`),
      },
  ];
}

/**
 * @param {Entry} entry
 * @param {Group} group
 */
function showMessageMenu(entry, group) {
  openDialog(translate("message"), (close) => {
    const renderEmoji = (/** @type {string} */ emoji) =>
      renderButton(emoji, () => toggleReaction(entry, emoji).then(close), "borderless");
    return [
      canRespond(group) && html`<div class="row emojis">${EMOJIS.map(renderEmoji)}</div>`,
      renderMenuItems(listCommands(entry, group), close),
    ];
  });
}
