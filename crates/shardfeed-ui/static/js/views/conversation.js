/** The messages of one group or direct conversation. */

import { fetchJson, fetchList, ignoreNotFound } from "../api.js";
import { useAnnouncementBar } from "../components/announcement.js";
import { ChatComposer } from "../components/chat-composer.js";
import {
  renderButton,
  renderHint,
  renderIconLink,
  renderLink,
  renderNotice,
} from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { getEntryKey } from "../components/entry.js";
import { renderList, useTimeline } from "../components/list.js";
import { renderMessage } from "../components/message.js";
import { useReadTracking } from "../components/reading.js";
import { getDeviceState, Screen } from "../components/screen.js";
import { formatName, formatUser } from "../components/user.js";
import { getChatScope, getDraft } from "../drafts.js";
import { findTranslation, translate } from "../i18n.js";
import { fetchLabel, getLabelScope } from "../labels.js";
import { getScrollKeeper, getViewState, prepareNavigation } from "../navigation.js";
import { sendChange, status, useQuery } from "../session.js";
import { html, useEffect, useMemo, useState } from "../ui.js";
import { fetchProfile } from "../users.js";
import {
  addTitle,
  createDiscardCommand,
  describeInactiveChat,
  openDirectConversation,
  renderInvitationButtons,
} from "./chats.js";
import { UndeliveredExclusions } from "./late-messages.js";
import { ChatMirrorNotices } from "./mirror-repair.js";
import { DepartedMirrorNotice, showMirrorDialog } from "./mirrors.js";
import { createUnblockCommand } from "./profile.js";

/** How far below the top of the screen a message is when the chat opens at it. */
const TARGET_OFFSET_PIXELS = 60;
/** A message normally reaches another device within this time, so the chat says nothing before. */
const DELIVERY_NOTICE_DELAY_MS = 3000;
/** A request to join that has no answer after this time may have reached nobody. */
const REQUEST_OVERDUE_MS = 3 * 86_400_000;
/** Only the newest changes of a group are shown among its messages. */
const MAX_EVENT_COUNT = 300;
/** A run of at least this many joins is shown as one line. */
const MIN_FOLDED_JOIN_COUNT = 3;
const DIRECT_EVENT_KINDS = ["left", "declined", "recalled"];

/** @typedef {Chat & {title: string}} TitledChat */
/** @typedef {GroupEvent & {text: string, userText: string}} DescribedEvent */

/** @param {{id: string, secondId: string | null}} props `secondId` is a message to open at. */
export function ConversationView({ id, secondId }) {
  /** @type {{chat?: TitledChat | null}} */
  const state = getViewState("chat", {});
  useQuery(async () => {
    const chat = await fetchJson(`/v1/chats/${id}`).catch(ignoreNotFound);
    state.chat = chat && (await addTitle(chat));
  });
  // A query by the id of a deleted chat returns the messages of a new one with the same user.
  if (state.chat?.is_deleted)
    return html`<${Screen} title=${state.chat.title} userId=${state.chat.direct_user_id} parentHash="#/chats" footer=${renderFooter(state.chat, null)} />`;
  if (state.chat) return html`<${Conversation} chat=${state.chat} targetId=${secondId} />`;
  const text = state.chat === null && translate("missingChat");
  return html`<${Screen} title=${translate("chats")} parentHash="#/chats"><p class="empty">${text}</p><//>`;
}

/**
 * Lists the joins, departures and other changes of the group with their texts, oldest first.
 * @param {Group} chat
 * @param {Set<string>} fetchedIds The users whose labels earlier calls fetched.
 */
async function fetchEvents(chat, fetchedIds) {
  const [groupId, scope] = [chat.group_id, getLabelScope(chat)];
  /** @type {Page<GroupEvent> | null} */
  const page = await fetchList(`/v1/groups/${groupId}/events`, "events", {}, MAX_EVENT_COUNT).catch(
    ignoreNotFound,
  );
  const events = page?.items.reverse() ?? [];
  const userIds = new Set(events.flatMap(({ user_id, author }) => [user_id, author]));
  const missingIds = [...userIds].filter((userId) => !fetchedIds.has(userId));
  for (const label of await Promise.all(missingIds.map((userId) => fetchLabel(userId, scope))))
    if (label?.name) fetchedIds.add(label.user_id);
  const formatId = (/** @type {string} */ user_id) => formatUser({ user_id, name: null }, scope);
  return events.map((event) => {
    const { kind, user_id, author, name } = event;
    const previous = formatName(user_id, event.previous_name, true);
    const values = {
      user: formatId(user_id),
      author: formatId(author),
      name: name ?? "",
      previous,
    };
    return {
      ...event,
      userText: values.user,
      text: findTranslation(`event_${kind}`, values) ?? "",
    };
  });
}

/**
 * Returns the result of `fetchEvents`, or `undefined` until the first attempt has ended.
 * @param {Group} chat
 */
function useEvents(chat) {
  /** @type {{fetchedIds: Set<string>, events?: DescribedEvent[]}} */
  const state = getViewState("events", { fetchedIds: new Set() });
  useQuery(async () => {
    state.events =
      (await fetchEvents(chat, state.fetchedIds).catch(console.warn)) ?? state.events ?? [];
  });
  return state.events;
}

/**
 * Renders a line for each of `events`, and one expandable line for each long run of joins.
 * @param {DescribedEvent[]} events
 */
function renderEventLines(events) {
  /** @type {DescribedEvent[][]} */
  const runs = [];
  for (const event of events) {
    const run = runs.at(-1);
    if (event.kind === "joined" && run?.[0].kind === "joined") run.push(event);
    else runs.push([event]);
  }
  return runs.flatMap((run) =>
    run.length < MIN_FOLDED_JOIN_COUNT
      ? run.map(({ text }) => html`<p class="event muted">${text}</p>`)
      : html`
        <details class="event muted">
          <summary>${translate("foldedJoins", { user: run[0].userText, count: run.length - 1 })}</summary>
          ${run.map(({ userText }) => html`<p>${userText}</p>`)}
        </details>`,
  );
}

/**
 * Returns the position that shows a message, below the event lines that share its list item.
 * @param {string | null} entryId `null` for the end of the chat.
 * @returns {import("../navigation.js").ScrollPosition}
 */
function getMessagePosition(entryId) {
  return entryId
    ? { key: entryId, offset: TARGET_OFFSET_PIXELS, selector: ":scope > :not(.event)" }
    : "bottom";
}

/** @param {{chat: TitledChat, targetId: string | null}} props */
function Conversation({ chat, targetId }) {
  const { group_id, first_unread_entry_id: firstUnreadId, unread_count } = chat;
  const keeper = useMemo(getScrollKeeper, []);
  const visit = getViewState("visit", { isStarted: false, dividerId: firstUnreadId });
  const events = useEvents(chat);
  const timeline = useTimeline({ group_id }, targetId ?? firstUnreadId);
  // Without the lines of the events, more messages would fit on the screen and count as read.
  const messages = events ? timeline : { ...timeline, items: undefined };
  const { isAtNewest, hasMissedUnread, reviewPosition } = useReadTracking(chat, messages);
  const items = messages.items ?? [];

  /** @param {string | null} entryId `null` for the newest message. */
  function showMessage(entryId) {
    const isLoaded = entryId
      ? items.some((entry) => entry.entry_id === entryId)
      : !messages.loadPrevious;
    if (!isLoaded) messages.moveTo(entryId);
    keeper.scrollTo(getMessagePosition(entryId));
  }
  const [highlightedId, setHighlightedId] = useState(targetId);
  /** @param {string} entryId */
  function showOriginal(entryId) {
    setHighlightedId(entryId);
    showMessage(entryId);
  }
  const announcementBar = useAnnouncementBar(chat, showOriginal);
  if (!visit.isStarted) {
    keeper.scrollTo(getMessagePosition(targetId ?? firstUnreadId));
    visit.isStarted = true;
  }

  const showFirstUnread = () => {
    visit.dividerId = firstUnreadId;
    showMessage(firstUnreadId);
  };
  const newestLabel = html`${translate("showNewest")}${unread_count > 0 && html`<span class="badge">${unread_count}</span>`}`;
  const jumpButton = hasMissedUnread
    ? renderButton(translate("showUnread", { count: unread_count }), showFirstUnread, "jump")
    : !isAtNewest && renderButton(newestLabel, () => showMessage(null), "jump");

  /**
   * Shows the events that are after `older` and not after `newer`.
   * @param {Entry | undefined} older
   * @param {Entry | undefined} newer
   */
  const renderEvents = (older, newer) =>
    renderEventLines(
      (chat.is_deleted ? [] : (events ?? []))
        .filter(
          ({ logical_clock }) =>
            logical_clock > (older?.logical_clock ?? -1) &&
            logical_clock <= (newer?.logical_clock ?? Infinity),
        )
        .filter(({ kind }) => !chat.direct_user_id || DIRECT_EVENT_KINDS.includes(kind)),
    );
  const olderEntries = new Map(items.map((entry, index) => [entry, items[index + 1]]));
  /** @param {Entry} entry */
  const renderItem = (entry) => html`
    ${(olderEntries.get(entry) || !messages.loadNext) && renderEvents(olderEntries.get(entry), entry)}
    ${entry.entry_id === visit.dividerId && html`<p class="divider muted" role="separator">${translate("unreadDivider")}</p>`}
    <div class=${entry.entry_id === highlightedId ? "target" : ""}>${renderMessage(entry, chat, showOriginal)}</div>`;
  const isPending =
    chat.state !== "member" ||
    chat.is_hidden ||
    chat.is_partner_blocked ||
    chat.waiting_for === "key" ||
    chat.waiting_for === "history";
  const composer = html`<${ChatComposer} chat=${chat} handleSent=${() => showMessage(null)} />`;
  const footer = html`${jumpButton}${renderFooter(chat, composer)}`;
  return html`
    <${Screen} title=${chat.title} userId=${chat.direct_user_id} parentHash="#/chats" banner=${announcementBar} footer=${footer} handleScroll=${reviewPosition}
      actions=${renderIconLink("people", translate("members"), `#/members/${group_id}`)}>
      ${renderList(messages, { getKey: getEntryKey, renderItem, empty: !isPending && translate("emptyConversation"), isReversed: true, className: "stack compact" })}
      ${messages.items && !messages.loadPrevious && renderEvents(items[0], undefined)}
      ${chat.state === "member" && !status.is_removed && !status.is_suspended && html`<${ChatMirrorNotices} chat=${chat} /><${WaitingNotice} chat=${chat} items=${items} />`}
      ${status.is_removed && chat.undecided_count > 0 && html`<${UndeliveredExclusions} groupId=${group_id} />`}
    <//>`;
}

/** @param {{chat: Chat, items: Entry[]}} props `items` are the loaded messages. */
function WaitingNotice({ chat, items }) {
  const { waiting_for, mirror_ids, role, undecided_count, group_id, request_count } = chat;
  const [isOverdue, setOverdue] = useState(false);
  useEffect(() => {
    setOverdue(false);
    const timer = setTimeout(() => setOverdue(true), DELIVERY_NOTICE_DELAY_MS);
    return () => clearTimeout(timer);
  }, [waiting_for]);
  const membersLink = renderLink(translate("view"), `#/members/${group_id}`);
  const mirrorButton =
    role === "admin" && renderButton(translate("addMirror"), () => showMirrorDialog(chat));
  // `waiting_for` also covers a new name, a deletion and a change of the members.
  const unconfirmed = items.filter(
    (item) => item.author === status.user_id && !item.stored_elsewhere && !item.lacks_file,
  );
  const isMessage = unconfirmed.some((item) => !item.is_receipt_withdrawn);
  return [
    html`<${DepartedMirrorNotice} chat=${chat} />`,
    (waiting_for === "key" || waiting_for === "history") &&
      renderNotice(translate(`waiting_${waiting_for}`)),
    waiting_for === "delivery" &&
      chat.state === "member" &&
      isOverdue &&
      (isMessage || unconfirmed.length === 0) &&
      (mirror_ids.length > 0
        ? renderNotice(translate(isMessage ? "waiting_mirror" : "waiting_change"))
        : renderNotice(translate(isMessage ? "waiting_delivery" : "waiting_change"), mirrorButton)),
    chat.partner_state === "invited" &&
      html`<p class="event muted">${translate("partnerInvited")}</p>`,
    undecided_count > 0 &&
      (chat.direct_user_id
        ? !chat.is_partner_blocked && renderNotice(translate("latePartnerMessages"), membersLink)
        : role === "admin" &&
          renderNotice(translate("undecidedNotice", { count: undecided_count }), membersLink)),
    chat.report_count > 0 &&
      renderNotice(
        translate("reportCount", { count: chat.report_count }),
        renderLink(translate("view"), `#/reports/${group_id}`),
      ),
    request_count > 0 &&
      renderNotice(translate("joinRequests", { count: request_count }), membersLink),
  ];
}

/**
 * Renders the commands that end the user's membership, or delete a chat that has ended. A revoked or
 * suspended device cannot end a membership.
 * @param {Group} group
 * @param {string} [className] Applies to the command that deletes messages.
 */
export function renderRemovalCommands(group, className) {
  const { group_id, state, direct_user_id, member_count, partner_state } = group;
  const isActive = state === "member" || state === "joining";
  if (isActive && (status.is_removed || status.is_suspended)) return null;
  if (group.is_deleted) return renderCommand(createDiscardCommand(group_id), "danger");
  const path = `/v1/groups/${group_id}`;
  const mustLeave = isActive && partner_state !== "left";
  const leaveName = mustLeave ? "leave" : "leaveAgain";
  const isLastMember = state === "member" && member_count === 1;
  const leave = {
    label: translate(leaveName),
    consequence: translate(isLastMember ? "leaveEndsGroupHint" : `${leaveName}Hint`),
    async action() {
      const openScreen = prepareNavigation();
      await sendChange("POST", `${path}/leave`);
      openScreen("#/chats");
    },
  };
  const hint = isLastMember ? "leaveLastHint" : "leaveAndDeleteHint";
  const deletion = {
    label: translate(mustLeave && !direct_user_id ? "leaveAndDelete" : "deleteChat"),
    consequence: translate(mustLeave ? hint : "deleteChatHint"),
    async action() {
      const openScreen = prepareNavigation();
      await (mustLeave
        ? sendChange("POST", `${path}/leave-and-delete`)
        : sendChange("DELETE", path));
      await getDraft(getChatScope(group)).discardContent();
      openScreen("#/chats");
    },
  };
  return [
    (mustLeave || group.is_departure_unverified) && renderCommand(leave),
    renderCommand(deletion, className),
  ];
}

/**
 * @param {Chat} chat
 * @param {Child} composer Is shown if the user can write.
 */
function renderFooter(chat, composer) {
  const description = describeInactiveChat(chat);
  if (description) {
    if (chat.waiting_for === "approval") {
      const cancel = {
        label: translate("cancelRequest"),
        consequence: translate("cancelRequestHint"),
        action: () => sendChange("POST", `/v1/groups/${chat.group_id}/leave`),
      };
      const isOverdue = Date.now() - chat.last_activity_ms > REQUEST_OVERDUE_MS;
      return renderNotice(
        isOverdue ? translate("requestOverdue") : description,
        renderCommand(cancel),
      );
    }
    if (chat.is_deleted)
      return renderNotice(
        `${description} ${translate("handoverPending")}`,
        renderRemovalCommands(chat),
      );
    if (chat.state === "left" && (chat.waiting_for === "delivery" || chat.is_departure_unverified))
      return renderNotice(
        `${description} ${translate(chat.is_departure_unverified ? "departureUnverified" : "leftNotDelivered")}`,
        renderRemovalCommands(chat),
      );
    if (chat.refused_members.length > 0)
      return chat.refused_members.map(
        (member) =>
          html`<${RefusedMemberNotice} key=${member.user_id} groupId=${chat.group_id} member=${member} />`,
      );
    if (chat.is_hidden) return renderNotice(description);
    if (chat.is_partner_blocked && chat.direct_user_id && chat.state === "member")
      return renderNotice(
        description,
        !status.is_removed && renderCommand(createUnblockCommand(chat.direct_user_id)),
        renderRemovalCommands(chat),
      );
    const partnerId = chat.direct_user_id;
    // Without a mirror, joining takes until both users are online together.
    if (
      partnerId &&
      chat.state === "joining" &&
      chat.mirror_ids.length === 0 &&
      getDeviceState() === "live"
    )
      return renderNotice(
        description,
        renderButton(translate("sendMessage"), () => openDirectConversation(partnerId), "primary"),
      );
    const canDelete = chat.state !== "joining" && !chat.awaits_confirmation;
    return renderNotice(
      description,
      chat.state === "invited"
        ? renderInvitationButtons(chat)
        : canDelete && renderRemovalCommands(chat),
    );
  }
  const deviceState = getDeviceState();
  if (deviceState === "removed" || deviceState === "suspended")
    return renderHint(translate(`error_device_${deviceState}`));
  if (chat.mute_reason !== null)
    return renderNotice([
      translate("error_member_muted"),
      chat.mute_reason && ` ${translate("mutedBecause", { reason: chat.mute_reason })}`,
    ]);
  if (!chat.can_post) return renderHint(translate("error_only_admins_post"));
  return composer;
}

/**
 * Says why this device does not join through `member`, and offers to do so.
 * @param {{groupId: string, member: Group["refused_members"][number]}} props
 */
function RefusedMemberNotice({ groupId, member }) {
  const [name, setName] = useState(/** @type {string | null} */ (null));
  useQuery(async () => setName((await fetchProfile(member.user_id)).name));
  const values = { user: formatUser({ user_id: member.user_id, name }) };
  const command = {
    label: translate("joinThrough"),
    consequence: translate(`joinThroughHint_${member.reason}`, values),
    action: () =>
      sendChange("POST", `/v1/groups/${groupId}/join-through`, { user_id: member.user_id }),
  };
  return renderNotice(translate(`refusedMember_${member.reason}`, values), renderCommand(command));
}
