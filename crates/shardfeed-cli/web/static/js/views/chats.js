/** The list of groups, direct conversations and invitations. */

import { createCodeField } from "../components/codes.js";
import { createButton, createField } from "../components/controls.js";
import { showFormDialog } from "../components/dialog.js";
import { createList } from "../components/list.js";
import { createAvatar, createUserLink, showUserDialog } from "../components/user.js";
import { createContainer, createElement, createHint, createSection } from "../dom.js";
import { fetchConversations, fetchGroupTitle } from "../groups.js";
import { translate } from "../i18n.js";
import { sendChange } from "../session.js";
import { fetchProfile } from "../users.js";

/** @returns {View} */
export function createChatsView() {
  const { element, refresh } = createList({
    fetchItems: fetchItems,
    renderItem: (item) =>
      item.state === "invited" ? createInvitation(item) : createConversationLink(item),
    emptyText: translate("emptyChats"),
  });
  const actions = createContainer(
    "row wrap",
    createButton(translate("newGroup"), showCreateDialog, "primary"),
    createButton(translate("message"), () =>
      showUserDialog(translate("message"), openDirectConversation),
    ),
    createButton(translate("enterCode"), showJoinDialog),
  );
  return { title: translate("chats"), children: [actions, element], refresh };
}

/** @param {number} itemCount */
async function fetchItems(itemCount) {
  const conversations = await fetchConversations();
  const requests = conversations.slice(0, itemCount).map(async (group) => ({
    ...group,
    title: await fetchGroupTitle(group),
    inviterProfile:
      group.state === "invited" && group.inviter ? await fetchProfile(group.inviter) : null,
  }));
  return { items: await Promise.all(requests), hasMore: conversations.length > itemCount };
}

/** @typedef {Awaited<ReturnType<typeof fetchItems>>["items"][number]} Item */

/** @param {Item} item */
function createConversationLink({
  group_id,
  title,
  state,
  member_count,
  direct_user_id,
  unreadCount,
}) {
  const size = direct_user_id
    ? translate("directConversation")
    : translate("memberCount", { count: member_count });
  return createElement(
    "a",
    { class: "card row", href: `#/groups/${group_id}` },
    createAvatar(group_id, title),
    createContainer(
      "grow truncate",
      createElement("strong", { dir: "auto" }, title),
      createHint(state === "member" ? size : translate(`group_${state}`)),
    ),
    createElement("span", { class: "badge" }, unreadCount > 0 && String(unreadCount)),
  );
}

/** @param {Item} item */
function createInvitation({ group_id, title, role, inviterProfile }) {
  return createSection(
    title,
    inviterProfile &&
      createUserLink(
        inviterProfile.user_id,
        inviterProfile.name,
        translate(role === "mirror" ? "requestedMirror" : "invitedYou"),
      ),
    createContainer(
      "row actions",
      createButton(translate("decline"), () =>
        sendChange("POST", `/v1/groups/${group_id}/decline`),
      ),
      createButton(
        translate("accept"),
        () => openGroup("/v1/groups/join", { group_id }),
        "primary",
      ),
    ),
  );
}

/**
 * Sends a call that returns a `group_id`, then opens that group.
 * @param {string} path
 * @param {object} body
 */
async function openGroup(path, body) {
  location.hash = `#/groups/${(await sendChange("POST", path, body)).group_id}`;
}

/** @param {string} userId */
export function openDirectConversation(userId) {
  return openGroup("/v1/groups/direct", { user_id: userId });
}

function showCreateDialog() {
  const { input, element } = createField(translate("groupName"), { maxlength: "40" });
  showFormDialog(translate("newGroup"), translate("create"), [element], () =>
    openGroup("/v1/groups", { name: input.value.trim() }),
  );
}

function showJoinDialog() {
  const { input, element } = createCodeField(translate("inviteCode"));
  showFormDialog(translate("enterCode"), translate("join"), [element], () =>
    openGroup("/v1/groups/join", { invite_code: input.value }),
  );
}
