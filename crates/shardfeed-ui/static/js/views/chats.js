/** The list of groups, direct conversations and invitations. */

import { fetchList } from "../api.js";
import { CodeField } from "../components/codes.js";
import {
  renderButton,
  renderField,
  renderHint,
  renderIconButton,
  renderIconLink,
} from "../components/controls.js";
import { renderCommand, showFormDialog, showMenu } from "../components/dialog.js";
import { renderIcon } from "../components/icons.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import {
  formatUser,
  renderAvatar,
  renderUserId,
  renderUserLink,
  showUserDialog,
} from "../components/user.js";
import { summarizeEntry } from "../content.js";
import { getChatScope, getDraftText } from "../drafts.js";
import { formatTimestamp, translate } from "../i18n.js";
import { getViewState, prepareNavigation } from "../navigation.js";
import { sendChange, status } from "../session.js";
import { html } from "../ui.js";
import { fetchProfile } from "../users.js";
import { renderAlertOffer } from "./alerts.js";
import { enrol, hasCardCode, PendingEnrolment } from "./enrolment.js";
import { DefaultMirrorCard, formatMirrors } from "./mirrors.js";

/**
 * Adds the group's name, or the other user's name for a direct conversation.
 * @template {Group} Item
 * @param {Item} group
 */
export async function addTitle(group) {
  const { direct_user_id, inviter, inviter_name } = group;
  if (!direct_user_id)
    return {
      ...group,
      title: group.name || `${translate("unnamedGroup")} ${group.group_id.slice(0, 8)}`,
    };
  const name =
    (await fetchProfile(direct_user_id)).name ?? (inviter === direct_user_id ? inviter_name : null);
  return { ...group, title: name ?? translate("unnamedUser") };
}

/**
 * Returns the title as text, for a direct conversation with the start of the other user's id.
 * @param {Group & {title: string}} group
 */
export function formatTitle({ title, direct_user_id }) {
  return direct_user_id ? formatUser({ user_id: direct_user_id, name: title }) : title;
}

/**
 * Returns why the user cannot use the chat, or `null`.
 * @param {Group} group
 */
export function describeInactiveChat(group) {
  const { state, partner_state, direct_user_id } = group;
  if (status.is_removed) return translate("deviceWarning_removed");
  if (group.refusal) return translate(`joinRefusal_${group.refusal}`);
  if (group.waiting_for === "approval") return translate("waiting_approval");
  if (group.awaits_confirmation) return translate("awaitsConfirmation");
  if (group.is_deleted) return translate("chatNotDelivered");
  if (state === "left" && direct_user_id) return translate("directChatLeft");
  if (state !== "member") return translate(`group_${state}`);
  if (group.is_partner_blocked) return translate("partnerBlocked");
  if (group.is_hidden) return translate("error_author_hidden");
  return direct_user_id && partner_state === "left" ? translate("partnerLeft") : null;
}

/**
 * Sends a call that returns a `group_id`, then opens that group.
 * @param {string} path
 * @param {object} body
 */
async function openGroup(path, body) {
  const openScreen = prepareNavigation();
  const { group_id } = await sendChange("POST", path, body);
  if (!status.is_relay) openScreen(`#/groups/${group_id}`);
}

/** @param {string} userId */
export function openDirectConversation(userId) {
  return openGroup("/v1/groups/direct", { user_id: userId });
}

/**
 * Returns the command that erases an ended group without waiting for its handover.
 * @param {string} groupId
 */
export function createDiscardCommand(groupId) {
  return {
    label: translate("discardGroup"),
    consequence: translate("discardGroupHint"),
    action: () => sendChange("POST", `/v1/groups/${groupId}/discard`),
  };
}

/** @param {Pick<Chat, "group_id">} chat */
export function renderInvitationButtons({ group_id }) {
  const decline = {
    label: translate("decline"),
    consequence: translate("declineHint"),
    action: () => sendChange("POST", `/v1/groups/${group_id}/decline`),
  };
  return [
    renderCommand(decline),
    renderButton(translate("accept"), () => openGroup("/v1/groups/join", { group_id }), "primary"),
  ];
}

/**
 * Counts the unread messages, requests and invitations of the chats that are not muted.
 * @param {Partial<Chat>[]} chats
 */
export function countBadgeItems(chats) {
  const countItems = (
    /** @type {Partial<Chat>} */ { state, is_muted, unread_count = 0, request_count = 0 },
  ) => (is_muted ? 0 : unread_count + request_count + Number(state === "invited"));
  return chats.reduce((sum, chat) => sum + countItems(chat), 0);
}

/**
 * @param {number} itemCount
 * @param {boolean} isArchive
 * @param {{archivedChats: Chat[]}} state Receives the archived chats.
 */
async function fetchChats(itemCount, isArchive, state) {
  /** @type {Page<Chat>} */
  const { items: allChats } = await fetchList("/v1/chats", "chats");
  state.archivedChats = allChats.filter((chat) => chat.is_archived);
  const items = allChats.filter((chat) => chat.is_archived === isArchive);
  const needsAnswer = (/** @type {Chat} */ chat) =>
    Number(chat.state === "invited" || chat.request_count > 0);
  items.sort((left, right) => needsAnswer(right) - needsAnswer(left));
  return {
    items: await Promise.all(items.slice(0, itemCount).map(addTitle)),
    hasMore: items.length > itemCount,
  };
}

/** @param {boolean} isArchive */
function useChatList(isArchive) {
  /** @type {{archivedChats: Chat[]}} */
  const state = getViewState("archive", { archivedChats: [] });
  const chats = useList("chats", (itemCount) => fetchChats(itemCount, isArchive, state));
  const list = renderList(chats, {
    getKey: (chat) => chat.group_id,
    renderItem: (chat) => (chat.state === "invited" ? renderInvitation(chat) : renderChat(chat)),
    empty: translate(isArchive ? "emptyArchive" : "emptyChats"),
    className: "stack compact",
  });
  return { list, chatCount: chats.items?.length ?? 0, archivedChats: state.archivedChats };
}

export function ArchiveView() {
  const { list } = useChatList(true);
  return html`<${Screen} title=${translate("archivedChats")} parentHash="#/chats">${list}<//>`;
}

/** @param {Chat[]} chats */
function renderArchiveLink(chats) {
  const badgeCount = countBadgeItems(chats);
  return html`
    <a class="card row" href="#/archive">
      <span class="grow">${translate("archiveLink", { count: chats.length })}</span>
      ${badgeCount > 0 && html`<span class="badge">${badgeCount}</span>`}
    </a>`;
}

export function ChatsView() {
  const { list, chatCount, archivedChats } = useChatList(false);
  const showCreateDialog = () =>
    showFormDialog(
      translate("newGroup"),
      translate("create"),
      renderField(translate("groupName"), "name", { maxlength: 40 }),
      (body) => openGroup("/v1/groups", body),
    );
  const showJoinDialog = () =>
    showFormDialog(
      translate("enterCode"),
      translate("join"),
      html`<${CodeField} label=${translate("inviteCode")} name="invite_code" />`,
      (body) =>
        hasCardCode(body.invite_code)
          ? enrol(body.invite_code)
          : openGroup("/v1/groups/join", body),
    );
  return html`
    <${Screen} title=${translate("chats")} actions=${renderIconLink("search", translate("search"), "#/search")}>
      <${PendingEnrolment} />
      <${DefaultMirrorCard} isQuestionOnly />
      <div class="row wrap toolbar">
        ${renderButton(translate("newGroup"), showCreateDialog, "primary")}
        ${renderButton(translate("newChat"), () => showUserDialog(translate("newChat"), openDirectConversation))}
        ${renderButton(translate("enterCode"), showJoinDialog)}
      </div>
      ${archivedChats.length > 0 && renderArchiveLink(archivedChats)}
      ${list}
      ${chatCount > 0 && renderAlertOffer()}
    <//>`;
}

/** @param {Chat} chat */
function summarizeChat(chat) {
  const { last_message: message, direct_user_id, waiting_for } = chat;
  const draft = getDraftText(getChatScope(chat));
  if (draft && chat.can_post)
    return html`<span class="danger">${translate("draft")}</span> ${draft}`;
  if (!message)
    return translate(
      waiting_for === "key" || waiting_for === "history" ? "messagesPending" : "noMessages",
    );
  const name =
    message.author === status.user_id
      ? translate("you")
      : !direct_user_id && (message.author_name ?? translate("unnamedUser"));
  return html`${name && html`<bdi>${name}</bdi>: `}${summarizeEntry(message)}`;
}

/** @param {Chat & {title: string}} chat */
function showChatMenu(chat) {
  /**
   * @param {"is_muted" | "is_pinned" | "is_archived"} key
   * @param {import("../i18n.js").MessageKey} setLabel
   * @param {import("../i18n.js").MessageKey} clearLabel
   */
  const createToggle = (key, setLabel, clearLabel) => ({
    label: translate(chat[key] ? clearLabel : setLabel),
    action: () => sendChange("PATCH", `/v1/chats/${chat.group_id}`, { [key]: !chat[key] }),
  });
  showMenu(chat.title, [
    createToggle("is_muted", "muteChat", "unmuteChat"),
    createToggle("is_pinned", "pinChat", "unpinChat"),
    createToggle("is_archived", "archiveChat", "unarchiveChat"),
  ]);
}

/**
 * @param {import("../components/icons.js").IconName} icon
 * @param {string} label
 */
function renderFlag(icon, label) {
  return html`<span class="flag muted fixed" role="img" title=${label} aria-label=${label}>${renderIcon(icon)}</span>`;
}

/** @param {Chat & {title: string}} chat */
function renderChat(chat) {
  return html`
    <div class="chat">
      ${renderChatLink(chat)}
      ${renderIconButton("more", translate("chatOptions"), () => showChatMenu(chat))}
    </div>`;
}

/** @param {Chat & {title: string}} chat */
function renderChatLink(chat) {
  const { group_id, title, direct_user_id, unread_count, request_count, last_message } = chat;
  return html`
    <a class="card row" href="#/groups/${group_id}">
      ${renderAvatar(direct_user_id ?? group_id, title)}
      <div class="grow">
        <div class="row">
          <strong class="grow truncate" dir="auto">${title}</strong>
          ${renderUserId(direct_user_id)}
          ${last_message && html`<span class="muted fixed">${formatTimestamp(last_message.timestamp)}</span>`}
        </div>
        <div class="row">
          <p class="grow muted truncate">${describeInactiveChat(chat) ?? summarizeChat(chat)}</p>
          ${status.catch_up?.incomplete_group_ids.includes(group_id) && html`<span class="tag syncing">${translate("chatIncomplete")}</span>`}
          ${request_count > 0 && html`<span class="badge">${translate("requestBadge", { count: request_count })}</span>`}
          ${chat.is_pinned && renderFlag("pinned", translate("chatPinned"))}
          ${chat.is_muted && renderFlag("muted", translate("chatMuted"))}
          ${unread_count > 0 && html`<span class=${chat.is_muted ? "badge quiet" : "badge"}>${unread_count}</span>`}
        </div>
      </div>
    </a>`;
}

/** @param {Chat & {title: string}} chat */
function renderInvitation(chat) {
  const { title, role, inviter, inviter_name, direct_user_id, mirror_ids } = chat;
  const detail = translate(
    role === "mirror" ? "requestedMirror" : direct_user_id ? "invitedDirect" : "invitedYou",
  );
  return html`
    <section class="card stack">
      ${!direct_user_id && html`<h2 dir="auto">${title}</h2>`}
      ${inviter && renderUserLink(inviter, inviter_name, detail)}
      ${role !== "mirror" && mirror_ids.length > 0 && renderHint(translate("invitationMirrors", { relays: formatMirrors(mirror_ids) }))}
      <div class="row actions">${renderInvitationButtons(chat)}</div>
    </section>`;
}
