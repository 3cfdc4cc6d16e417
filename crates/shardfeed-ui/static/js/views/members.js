/** A group's roster and its administration. */

import { fetchJson, fetchList } from "../api.js";
import { showCodeDialog } from "../components/codes.js";
import {
  Button,
  renderButton,
  renderField,
  renderHint,
  renderIconButton,
  renderLink,
  renderSearchField,
} from "../components/controls.js";
import { renderCommand, showFormDialog, showMenu } from "../components/dialog.js";
import { renderList, useList } from "../components/list.js";
import { canRespond } from "../components/message.js";
import { createMuteCommand } from "../components/moderation.js";
import { Screen } from "../components/screen.js";
import { formatUser, renderUserLink, showUserDialog } from "../components/user.js";
import { translate } from "../i18n.js";
import { fetchLabel, getLabelScope } from "../labels.js";
import { matchesName } from "../name-search.js";
import { getViewState } from "../navigation.js";
import { sendChange, status, useQuery } from "../session.js";
import { html, useEffect, useState } from "../ui.js";
import { addNames, fetchUsers } from "../users.js";
import { showChatSpace } from "./chat-space.js";
import { addTitle, describeInactiveChat, formatTitle } from "./chats.js";
import { renderRemovalCommands } from "./conversation.js";
import { showOpenGroupDialog } from "./enrolment.js";
import { LateMessages } from "./late-messages.js";
import { formatMirrors, showMirrorDialog } from "./mirrors.js";
import { showAliasDialog } from "./profile.js";

const ROLE_ORDER = ["mirror", "admin", "member"];
/** Longer than the interval between the taps of a double tap. */
const SETTLE_DELAY_MS = 700;

/** @param {Group} group */
function isAdmin({ state, role }) {
  return state === "member" && role === "admin";
}

/** @param {{id: string}} props */
export function MembersView({ id }) {
  const path = `/v1/groups/${id}`;
  /** @type {Group & {title: string} | undefined} */
  const group = useQuery(() => fetchJson(path).then(addTitle));
  const [inviteeCount, setInviteeCount] = useState(/** @type {number | null} */ (null));
  const [filter, setFilter] = useState("");
  /** @type {{roster?: Member[], filter?: string}} */
  const state = getViewState("roster", {});
  const members = useList(`members ${filter}`, async (count) => {
    // A changed filter needs no new roster.
    const isTyping = filter !== state.filter && filter !== "";
    state.filter = filter;
    if (!isTyping || !state.roster)
      state.roster = (await fetchList(`${path}/members`, "members")).items;
    const items = state.roster;
    items.sort((left, right) => ROLE_ORDER.indexOf(left.role) - ROLE_ORDER.indexOf(right.role));
    setInviteeCount(items.filter((member) => member.is_invited && member.role !== "mirror").length);
    const matches = items.filter(({ name, nickname, remark }) =>
      matchesName(filter, name, nickname, remark),
    );
    return { items: matches.slice(0, count), hasMore: matches.length > count };
  });
  return html`
    <${Screen} title=${translate("members")} parentHash="#/groups/${id}">
      ${
        group && [
          renderGroupCard(group, inviteeCount),
          group.state !== "invited" && renderChatLinks(group),
          group.can_invite && html`<${Decisions} path=${path} canModerate=${isAdmin(group)} />`,
          (group.direct_user_id ? !group.is_partner_blocked : isAdmin(group)) &&
            group.undecided_count > 0 &&
            !status.is_removed &&
            !status.is_suspended &&
            html`<${LateMessages} path=${path} isDirect=${!!group.direct_user_id} />`,
          // Without the messages, a device cannot tell members from invitees.
          group.state === "member" &&
            !group.direct_user_id &&
            renderSearchField(translate("searchMembers"), filter, setFilter),
          group.state === "member" &&
            renderList(members, {
              empty: filter && translate("noMatchingMembers"),
              getKey: (member) => member.user_id,
              renderItem: (member) => renderMember(group, member),
              className: "stack compact",
            }),
          group.state !== "invited" && renderRemovalCommands(group, "danger"),
        ]
      }
    <//>`;
}

/**
 * @param {Group & {title: string}} group
 * @param {number | null} inviteeCount How many of `member_count` have not joined; `null` until loaded.
 */
function renderGroupCard(group, inviteeCount) {
  const { group_id, title, can_invite, only_admins_post, direct_user_id, member_count } = group;
  const path = `/v1/groups/${group_id}`;
  /** @param {string} user_id */
  const inviteUser = async (user_id) => {
    const { invite_code } = await sendChange("POST", `${path}/members`, { user_id });
    showCodeDialog(translate("inviteCode"), translate("inviteHint"), invite_code);
  };
  const showLink = async () =>
    showCodeDialog(
      translate("groupLink"),
      translate("groupLinkHint"),
      (await sendChange("POST", `${path}/link`)).code,
    );
  const nameField = renderField(translate("groupName"), "name", {
    defaultValue: group.name,
    maxlength: 40,
  });
  const showRenameDialog = () =>
    showFormDialog(translate("rename"), translate("save"), nameField, (body) =>
      sendChange("PATCH", path, body),
    );
  const togglePosting = {
    label: translate(only_admins_post ? "allowPosting" : "restrictPosting"),
    consequence: translate(only_admins_post ? "allowPostingHint" : "restrictPostingHint"),
    action: () => sendChange("PATCH", path, { only_admins_post: !only_admins_post }),
  };
  const resetLinks = {
    label: translate("resetLinks"),
    consequence: translate("resetLinksHint"),
    action: () => sendChange("DELETE", `${path}/link`),
  };
  const commands = [
    !direct_user_id && { label: translate("rename"), action: showRenameDialog },
    !direct_user_id && togglePosting,
    !direct_user_id && {
      label: translate("openToCards"),
      action: () => showOpenGroupDialog(group_id),
    },
    !direct_user_id && resetLinks,
    { label: translate("addMirror"), action: () => showMirrorDialog(group) },
  ];
  const invitationButtons = [
    renderButton(
      translate("invite"),
      () => showUserDialog(translate("invite"), inviteUser),
      "primary",
    ),
    renderButton(translate("groupLink"), showLink),
  ];
  const counts = inviteeCount !== null && [
    translate("memberCount", { count: member_count - inviteeCount }),
    inviteeCount > 0 && ` · ${translate("inviteeCount", { count: inviteeCount })}`,
  ];
  const size = direct_user_id ? translate("directConversation") : counts;
  return html`
    <section class="card stack">
      <h2 dir="auto">${formatTitle(group)}</h2>
      ${renderHint(group.state === "member" ? size : describeInactiveChat(group))}
      <div class="row wrap toolbar">
        ${can_invite && invitationButtons}
        ${isAdmin(group) && renderButton(translate("manageGroup"), () => showMenu(title, commands))}
      </div>
    </section>`;
}

/** @param {Group} group */
async function showNicknameDialog({ group_id }) {
  const nickname = (await fetchLabel(status.user_id, group_id))?.nickname;
  showAliasDialog("nickname", `/v1/groups/${group_id}/nickname`, nickname);
}

/** @param {Group} group */
function renderChatLinks(group) {
  const { group_id, direct_user_id } = group;
  return html`
    <div class="row wrap toolbar">
      ${renderLink(translate("searchChat"), `#/search/${group_id}`)}
      ${renderLink(translate("gallery"), `#/gallery/${group_id}`)}
      ${!direct_user_id && canRespond(group) && renderButton(translate("nickname"), () => showNicknameDialog(group))}
      ${renderButton(translate("chatSpace"), () => showChatSpace(group_id))}
    </div>`;
}

/**
 * @param {Group} group
 * @param {Member} member
 */
function renderMember(group, member) {
  const { user_id, role, is_invited, is_poster, mirror_state } = member;
  const path = `/v1/groups/${group.group_id}`;
  const isMirror = role === "mirror";
  const name =
    member.name ?? (isMirror ? `${translate("relay")} ${formatMirrors([user_id])}` : null);
  const user = formatUser({ user_id, name }, getLabelScope(group));
  const isOwn = user_id === status.user_id;
  const canChangeRole = !group.direct_user_id && !isMirror;
  const commands = [
    canChangeRole &&
      role === "member" && {
        label: translate("appointAdmin"),
        consequence: translate("appointAdminHint", { user }),
        action: () => sendChange("PUT", `${path}/admins/${user_id}`),
      },
    canChangeRole &&
      role === "admin" && {
        label: translate("demoteAdmin"),
        consequence: translate("demoteAdminHint", { user }),
        action: () => sendChange("DELETE", `${path}/admins/${user_id}`),
      },
    canChangeRole &&
      role === "member" &&
      (group.only_admins_post || is_poster) && {
        label: translate(is_poster ? "removePoster" : "addPoster"),
        consequence: translate(is_poster ? "removePosterHint" : "addPosterHint", { user }),
        action: () => sendChange(is_poster ? "DELETE" : "PUT", `${path}/posters/${user_id}`),
      },
    canChangeRole && role === "member" && createMuteCommand(group, member),
    !isOwn &&
      (isMirror || !group.direct_user_id) && {
        label: translate("remove"),
        consequence: translate(isMirror ? "removeMirrorHint" : "excludeHint", { user }),
        action: () => sendChange("DELETE", `${path}/members/${user_id}`),
      },
  ];
  const roleText = mirror_state
    ? translate(`mirror_${mirror_state}`)
    : translate(
        is_invited
          ? "role_invited"
          : is_poster && role === "member"
            ? "role_poster"
            : `role_${role}`,
      );
  const hasAdminMark = role === "admin" && !is_invited && !group.direct_user_id;
  const detail =
    member.mute_reason === null
      ? !hasAdminMark && roleText
      : translate("memberMuted", { reason: member.mute_reason });
  return html`
    <div class="card row member">
      ${renderUserLink(user_id, name, detail, getLabelScope(group))}
      ${isAdmin(group) && commands.some(Boolean) && renderIconButton("more", translate("more"), () => showMenu(user, commands))}
    </div>`;
}

/**
 * Returns whether `value` has not changed for `SETTLE_DELAY_MS`, or was empty before.
 * @param {string} value
 */
function useSettled(value) {
  const [settledValue, setSettledValue] = useState(value);
  useEffect(() => {
    const timer = setTimeout(() => setSettledValue(value), settledValue ? SETTLE_DELAY_MS : 0);
    return () => clearTimeout(timer);
  }, [value]);
  return !settledValue || settledValue === value;
}

/**
 * What waits for an admin: requests to join, suspended or unconfirmed members, and what is hidden.
 * @param {{path: string, canModerate: boolean}} props Without `canModerate`, only requests are shown.
 */
function Decisions({ path, canModerate }) {
  const lists = useQuery(async () => {
    const [requests, undecided, hidden] = await Promise.all([
      fetchUsers(`${path}/requests`, "requests"),
      fetchUsers(`${path}/undecided`, "members"),
      fetchJson(`${path}/hidden`),
    ]);
    /** @type {{entry_ids: string[], authors: string[]}} */
    const { entry_ids, authors } = hidden;
    const hiddenAuthors = await addNames(authors.map((user_id) => ({ user_id })));
    return {
      requests: requests.items,
      undecided: undecided.items.filter(
        ({ kind }) => kind === "suspended" || kind === "unconfirmed",
      ),
      hiddenAuthors,
      hiddenIds: entry_ids,
    };
  });
  // A card that moves under the user's finger must not get the tap that was meant for another.
  const candidates = lists ? [...lists.requests, ...lists.undecided] : [];
  const isSettled = useSettled(candidates.map((user) => user.user_id).join());
  if (!lists) return null;
  /**
   * @param {{user_id: string, name: string | null}} user
   * @param {string} detail
   * @param {Child[]} buttons
   */
  const renderCard = ({ user_id, name }, detail, ...buttons) =>
    html`<div class="card stack unread" key=${detail + user_id}>${renderUserLink(user_id, name, detail)}<div class="row wrap actions">${buttons}</div></div>`;
  const renderAdmitButton = (/** @type {Profile} */ { user_id }) =>
    html`<${Button} class="primary" disabled=${!isSettled} action=${() => sendChange("POST", `${path}/members`, { user_id })}>${translate("admit")}<//>`;
  const showHiddenMessages = async () => {
    for (const entryId of lists.hiddenIds)
      await sendChange("DELETE", `${path}/hidden/entries/${entryId}`);
  };
  const unconfirmedIds = lists.undecided
    .filter(({ kind }) => kind === "unconfirmed")
    .map((user) => user.user_id);
  const admitUnconfirmed = unconfirmedIds.length > 1 && {
    label: translate("admitUnconfirmed", { count: unconfirmedIds.length }),
    consequence: translate("admitUnconfirmedHint", { count: unconfirmedIds.length }),
    action: () => sendChange("POST", `${path}/undecided/admit`, { user_ids: unconfirmedIds }),
  };
  const sections = [
    lists.requests.map((user) => {
      const action = () => sendChange("DELETE", `${path}/requests/${user.user_id}`);
      const decline = {
        label: translate("decline"),
        consequence: translate("declineRequestHint", { user: formatUser(user) }),
        action,
      };
      return renderCard(
        user,
        translate("requestedToJoin"),
        renderCommand(decline),
        renderAdmitButton(user),
      );
    }),
    renderCommand(admitUnconfirmed, "primary"),
    lists.undecided.map(
      (/** @type {Profile & {kind: "suspended" | "unconfirmed", author: string}} */ user) => {
        const action = () => sendChange("DELETE", `${path}/members/${user.user_id}`);
        const exclude = {
          label: translate("remove"),
          consequence: translate("excludeHint", { user: formatUser(user) }),
          action,
        };
        const lift = user.kind === "suspended" && {
          label: translate("liftSuspensions"),
          consequence: translate("liftSuspensionsHint"),
          action: () => sendChange("POST", `${path}/lift-suspensions`, { author: user.author }),
        };
        return renderCard(
          user,
          translate(`undecided_${user.kind}`),
          renderCommand(lift),
          renderCommand(exclude, "danger"),
          renderAdmitButton(user),
        );
      },
    ),
    lists.hiddenAuthors.map((user) =>
      renderCard(
        user,
        translate("hiddenAuthor"),
        renderButton(translate("showAgain"), () =>
          sendChange("DELETE", `${path}/hidden/authors/${user.user_id}`),
        ),
      ),
    ),
    lists.hiddenIds.length > 0 &&
      renderCommand({
        label: translate("showHidden", { count: lists.hiddenIds.length }),
        consequence: translate("showHiddenHint"),
        action: showHiddenMessages,
      }),
  ];
  const user_ids = lists.requests.map((user) => user.user_id);
  const admitAll = user_ids.length > 1 && {
    label: translate("admitAll", { count: user_ids.length }),
    consequence: translate("admitAllHint", { count: user_ids.length }),
    action: () => sendChange("POST", `${path}/requests/admit`, { user_ids }),
  };
  return [renderCommand(admitAll, "primary"), canModerate ? sections : sections[0]];
}
