/** A group's roster and its administration. */

import { fetchList } from "../api.js";
import { createCodeDisplay } from "../components/codes.js";
import { createButton } from "../components/controls.js";
import { createConfirmButton, showDialog } from "../components/dialog.js";
import { createList } from "../components/list.js";
import { createUserLink, showUserDialog } from "../components/user.js";
import { createContainer, createHint, createRenderer } from "../dom.js";
import { fetchGroup } from "../groups.js";
import { translate } from "../i18n.js";
import { sendChange, status } from "../session.js";
import { addProfiles } from "../users.js";

/**
 * @param {string} groupId
 * @returns {View}
 */
export function createMembersView(groupId) {
  const actions = createContainer("row wrap");
  const renderActions = createRenderer(actions, createGroupButtons);
  const { element, refresh } = createList({
    async fetchItems(itemCount) {
      const group = await fetchGroup(groupId);
      renderActions(group);
      const page = await fetchList(`/v1/groups/${groupId}/members`, "members", {}, itemCount).then(
        addProfiles,
      );
      const isAdmin = group.state === "member" && group.role === "admin";
      return {
        ...page,
        items: page.items.map((member) => ({
          ...member,
          isEditable: isAdmin && member.user_id !== status.user_id,
        })),
      };
    },
    renderItem: (member) => createMemberCard(groupId, member),
  });
  return {
    title: translate("members"),
    parentHash: `#/groups/${groupId}`,
    children: [actions, element],
    refresh,
  };
}

/** @param {Group} group */
function createGroupButtons({ group_id, state, role, can_invite }) {
  if (state !== "member") return [];
  const inviteUser = (/** @type {string} */ userId) =>
    sendInvitation(`/v1/groups/${group_id}/members`, userId);
  const leaveGroup = async () => {
    await sendChange("POST", `/v1/groups/${group_id}/leave`);
    location.hash = "#/chats";
  };
  return [
    can_invite &&
      createButton(
        translate("invite"),
        () => showUserDialog(translate("invite"), inviteUser),
        "primary",
      ),
    role === "admin" && createButton(translate("addMirror"), () => showMirrorDialog(group_id)),
    createConfirmButton(translate("leave"), translate("leaveHint"), leaveGroup),
  ];
}

/**
 * @param {string} groupId
 * @param {Member & {name: string, isEditable: boolean}} member
 */
function createMemberCard(groupId, { user_id, name, role, isEditable }) {
  const adminPath = `/v1/groups/${groupId}/admins/${user_id}`;
  const excludeMember = () => sendChange("DELETE", `/v1/groups/${groupId}/members/${user_id}`);
  return createContainer(
    "card stack",
    createUserLink(user_id, name, translate(`role_${role}`)),
    isEditable &&
      createContainer(
        "row wrap actions",
        role === "member" &&
          createButton(translate("appointAdmin"), () => sendChange("PUT", adminPath)),
        createConfirmButton(translate("remove"), translate("excludeHint"), excludeMember),
      ),
  );
}

/** @param {string} groupId */
export function showMirrorDialog(groupId) {
  return showUserDialog(
    translate("addMirror"),
    (userId) => sendInvitation(`/v1/groups/${groupId}/mirrors`, userId),
    translate("mirrorHint"),
  );
}

/**
 * @param {string} path
 * @param {string} userId
 */
async function sendInvitation(path, userId) {
  const { invite_code } = await sendChange("POST", path, { user_id: userId });
  showDialog(
    translate("inviteCode"),
    createHint(translate("inviteHint")),
    createCodeDisplay(invite_code),
  );
}
