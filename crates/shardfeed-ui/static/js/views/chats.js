/** The list of groups, direct conversations and invitations. */

import { fetchJson, fetchList } from "../api.js";
import { UserBadges } from "../components/badges.js";
import { CodeField } from "../components/codes.js";
import {
  renderButton,
  renderField,
  renderHint,
  renderIconButton,
  renderIconLink,
  renderSearchField,
} from "../components/controls.js";
import { renderCommand, showFormDialog, showMenu } from "../components/dialog.js";
import { renderIcon } from "../components/icons.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import {
  AmbiguousId,
  formatUser,
  renderChatAvatar,
  renderUserLink,
  showUserDialog,
} from "../components/user.js";
import { summarizeEntry } from "../content.js";
import { getChatScope, getDraftText } from "../drafts.js";
import { formatTimestamp, translate } from "../i18n.js";
import { fetchLabel, getLabel, selectName } from "../labels.js";
import { matchesName } from "../name-search.js";
import { getViewState, prepareNavigation } from "../navigation.js";
import { sendChange, status } from "../session.js";
import { html, useState } from "../ui.js";
import { renderAlertOffer } from "./alerts.js";
import { ChannelLinks } from "./channels.js";
import { enrol, hasCardCode, PendingEnrolment } from "./enrolment.js";
import { DefaultMirrorCard, formatMirrors } from "./mirrors.js";

/** A shorter list fits on the screen, and has no filters. */
const MIN_FILTERED_CHAT_COUNT = 5;
/** More invitations from strangers are collapsed, so that they do not displace the chats. */
const MAX_EXPANDED_STRANGER_COUNT = 2;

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
  const label = await fetchLabel(direct_user_id);
  const name = selectName(label, null) ?? (inviter === direct_user_id ? inviter_name : null);
  return { ...group, title: name ?? translate("unnamedUser") };
}

/**
 * Returns the title as text, for a direct conversation with the start of the other user's id if
 * the name is ambiguous.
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
 * Counts the unread messages, requests, reports and invitations of the chats that are neither muted nor a stranger's.
 * @param {Partial<Chat>[]} chats
 */
export function countBadgeItems(chats) {
  const countItems = (
    /** @type {Partial<Chat>} */ { state, unread_count = 0, request_count = 0, report_count = 0 },
  ) => unread_count + request_count + report_count + Number(state === "invited");
  return chats
    .filter((chat) => !chat.is_muted && !chat.is_from_stranger)
    .reduce((sum, chat) => sum + countItems(chat), 0);
}

/**
 * The filters of the list, and what its last query found beside its items.
 * @typedef {object} ListState
 * @property {string} nameFilter
 * @property {boolean} isUnreadOnly
 * @property {number} totalCount
 * @property {Chat[]} archivedChats
 * @property {(Chat & {title: string})[]} strangerChats
 */

/**
 * A filter also finds archived chats.
 * @param {number} itemCount
 * @param {boolean} isArchive
 * @param {ListState} state
 */
async function fetchChats(itemCount, isArchive, state) {
  const [name, isUnreadOnly] = [state.nameFilter.trim(), state.isUnreadOnly];
  /** @type {[Page<Chat>, AlertList]} */
  const [{ items: allChats }, { alerts }] = await Promise.all([
    fetchList("/v1/chats", "chats"),
    fetchJson("/v1/alerts"),
  ]);
  const knownChats = allChats.filter((chat) => !chat.is_from_stranger);
  state.totalCount = knownChats.length;
  state.archivedChats = knownChats.filter((chat) => chat.is_archived);
  state.strangerChats = await Promise.all(
    allChats.filter((chat) => chat.is_from_stranger).map(addTitle),
  );
  const needsAnswer = (/** @type {Chat} */ chat) =>
    Number(chat.state === "invited" || chat.request_count + chat.report_count > 0);
  let items = knownChats.filter((chat) =>
    isUnreadOnly
      ? chat.unread_count > 0 || needsAnswer(chat)
      : name || chat.is_archived === isArchive,
  );
  if (name)
    items = (await Promise.all(items.map(addTitle))).filter(({ title, direct_user_id }) =>
      matchesName(name, title, direct_user_id && getLabel(direct_user_id)?.name),
    );
  items.sort((left, right) => needsAnswer(right) - needsAnswer(left));
  const hasMention = (/** @type {Chat} */ chat) =>
    chat.unread_count > 0 &&
    alerts.some(({ kind, group_id }) => kind === "mention" && group_id === chat.group_id);
  const page = items.slice(0, itemCount).map(async (chat) => {
    const [titled, sender] = await Promise.all([
      addTitle(chat),
      chat.last_message && fetchLabel(chat.last_message.author),
    ]);
    return { ...titled, hasMention: hasMention(chat), senderRemark: sender?.remark };
  });
  return { items: await Promise.all(page), hasMore: items.length > itemCount };
}

/** @param {boolean} isArchive */
function useChatList(isArchive) {
  /** @type {ListState} */
  const state = getViewState("chatList", {
    nameFilter: "",
    isUnreadOnly: false,
    totalCount: 0,
    archivedChats: [],
    strangerChats: [],
  });
  const isFiltered = state.isUnreadOnly || Boolean(state.nameFilter);
  const chats = useList(`chats ${state.isUnreadOnly} ${state.nameFilter}`, (itemCount) =>
    fetchChats(itemCount, isArchive, state),
  );
  const list = renderList(chats, {
    getKey: (chat) => chat.group_id,
    renderItem: (chat) => (chat.state === "invited" ? renderInvitation(chat) : renderChat(chat)),
    empty: isFiltered
      ? translate("noMatchingChats")
      : isArchive
        ? translate("emptyArchive")
        : state.strangerChats.length === 0 && translate("emptyChats"),
    className: "stack compact",
  });
  return { list, chatCount: chats.items?.length ?? 0, state, isFiltered };
}

/**
 * @param {ListState} state
 * @param {(change: Partial<ListState>) => void} updateState
 */
function renderFilters({ nameFilter, isUnreadOnly }, updateState) {
  return html`
    <div class="row chat-filters">
      ${renderSearchField(translate("filterByName"), nameFilter, (nameFilter) => updateState({ nameFilter }))}
      <button type="button" class="fixed" aria-pressed=${isUnreadOnly} onClick=${() => updateState({ isUnreadOnly: !isUnreadOnly })}>${translate("unreadOnly")}</button>
    </div>`;
}

/** @param {(Chat & {title: string})[]} chats */
function renderStrangerInvitations(chats) {
  const blockAll = {
    label: translate("blockStrangers"),
    consequence: translate("blockStrangersHint"),
    action: () => sendChange("POST", "/v1/invitations/block-strangers"),
  };
  return html`
    <details class="strangers" open=${chats.length <= MAX_EXPANDED_STRANGER_COUNT}>
      <summary>${translate("strangerInvitations", { count: chats.length })}</summary>
      <div class="stack compact">
        ${renderList({ items: chats, loadNext: undefined }, { getKey: (chat) => chat.group_id, renderItem: renderInvitation, className: "stack compact" })}
        ${renderCommand(blockAll, "danger")}
      </div>
    </details>`;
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
  const { list, chatCount, state, isFiltered } = useChatList(false);
  const { archivedChats, strangerChats } = state;
  const [, setRevision] = useState(0);
  /** @param {Partial<ListState>} change */
  const updateState = (change) => {
    Object.assign(state, change);
    setRevision((revision) => revision + 1);
  };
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
      ${(isFiltered || state.totalCount >= MIN_FILTERED_CHAT_COUNT) && renderFilters(state, updateState)}
      ${!isFiltered && html`<${ChannelLinks} />`}
      ${!isFiltered && strangerChats.length > 0 && renderStrangerInvitations(strangerChats)}
      ${!isFiltered && archivedChats.length > 0 && renderArchiveLink(archivedChats)}
      ${list}
      ${chatCount > 0 && renderAlertOffer()}
    <//>`;
}

/** @param {Chat & {senderRemark?: string | null}} chat */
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
      : !direct_user_id && (chat.senderRemark ?? message.author_name ?? translate("unnamedUser"));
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

/** @param {Chat & {title: string, hasMention?: boolean}} chat */
function renderChatLink(chat) {
  const { group_id, title, direct_user_id, unread_count, request_count, last_message } = chat;
  return html`
    <a class="card row" href="#/groups/${group_id}">
      ${renderChatAvatar(chat)}
      <div class="grow">
        <div class="row">
          <strong class="grow truncate" dir="auto">${title}</strong>
          ${direct_user_id && html`<${AmbiguousId} userId=${direct_user_id} name=${title} />`}
          ${last_message && html`<span class="muted fixed">${formatTimestamp(last_message.timestamp)}</span>`}
        </div>
        ${direct_user_id && html`<${UserBadges} userId=${direct_user_id} name=${title} />`}
        <div class="row">
          ${chat.hasMention && html`<span class="danger fixed mention-mark">${translate("mentionMark")}</span>`}
          <p class="grow muted truncate">${describeInactiveChat(chat) ?? summarizeChat(chat)}</p>
          ${status.catch_up?.incomplete_group_ids.includes(group_id) && html`<span class="tag syncing">${translate("chatIncomplete")}</span>`}
          ${request_count > 0 && html`<span class="badge">${translate("requestBadge", { count: request_count })}</span>`}
          ${chat.report_count > 0 && html`<span class="badge">${translate("reportCount", { count: chat.report_count })}</span>`}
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
