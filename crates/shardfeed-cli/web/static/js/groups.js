/** Groups with their display titles and unread counts. */

import { fetchJson, fetchList } from "./api.js";
import { translate } from "./i18n.js";
import { fetchProfile } from "./users.js";

/**
 * @param {string} groupId
 * @returns {Promise<Group>}
 */
export function fetchGroup(groupId) {
  return fetchJson(`/v1/groups/${groupId}`);
}

/** @returns {Promise<Group[]>} */
async function fetchGroups() {
  return (await fetchList("/v1/groups", "groups")).items;
}

/** Returns invitations first, then groups with unread messages, then the rest. */
export async function fetchConversations() {
  const [groups, unread] = await Promise.all([fetchGroups(), fetchList("/v1/unread", "groups")]);
  /** @type {Map<string, number>} */
  const unreadCounts = new Map(unread.items.map((item) => [item.group_id, item.unread_count]));
  const conversations = groups.map((group) => ({
    ...group,
    unreadCount: unreadCounts.get(group.group_id) ?? 0,
  }));
  /** @param {typeof conversations[number]} group */
  const getPriority = (group) =>
    group.state === "invited" ? 3 : group.unreadCount > 0 ? 2 : Number(group.state === "member");
  return conversations.sort((left, right) => getPriority(right) - getPriority(left));
}

/**
 * Returns the group's name, or the other user's name for a direct conversation.
 * @param {Group} group
 */
export async function fetchGroupTitle(group) {
  if (!group.direct_user_id) return group.name || translate("unnamedGroup");
  return (await fetchProfile(group.direct_user_id)).name || group.direct_user_id.slice(0, 8);
}
