/** The remarks, nicknames and photos of users, and whether their names are ambiguous. */

import { useQuery } from "./session.js";
import { createUserLoader } from "./user-loader.js";

const MAX_KNOWN_LABEL_COUNT = 3000;

/** @type {(userId: string, groupId?: string) => Promise<UserLabel | undefined>} */
const loadLabel = createUserLoader("labels", ["entries", "follows", "group"]);
/** The last label of each group and user, oldest first. @type {Map<string, UserLabel>} */
const knownLabels = new Map();

/**
 * Returns the label that was fetched last, if any.
 * @param {string} userId
 * @param {string} [groupId]
 */
export function getLabel(userId, groupId) {
  return knownLabels.get([groupId, userId].join());
}

/**
 * @param {string} userId
 * @param {string} [groupId]
 */
export async function fetchLabel(userId, groupId) {
  const [key, label] = [[groupId, userId].join(), await loadLabel(userId, groupId)];
  if (label) {
    knownLabels.delete(key);
    knownLabels.set(key, label);
    if (knownLabels.size > MAX_KNOWN_LABEL_COUNT) knownLabels.delete([...knownLabels.keys()][0]);
  }
  return getLabel(userId, groupId);
}

/**
 * @param {string} userId
 * @param {string} [groupId]
 */
export function useLabel(userId, groupId) {
  useQuery(() => fetchLabel(userId, groupId), [userId, groupId]);
  return getLabel(userId, groupId);
}

/**
 * Returns the group within which the names in `chat` are compared. A direct conversation has none, so a
 * stranger who imitates anyone that the user knows gets an id.
 * @param {Pick<Group, "group_id" | "direct_user_id">} chat
 */
export function getLabelScope({ group_id, direct_user_id }) {
  return direct_user_id ? undefined : group_id;
}

/**
 * @param {UserLabel | undefined} label
 * @param {string | null} name What a list gave as the user's name.
 */
export function selectName(label, name) {
  return label?.remark ?? label?.nickname ?? name ?? label?.name ?? null;
}

/**
 * Whether the name that `selectName` returns could be another user's. The node has not compared one
 * from elsewhere, such as a relay's directory.
 * @param {UserLabel} label
 * @param {string | null} name
 */
export function isAmbiguous(label, name) {
  return label.is_ambiguous || selectName(label, name) !== selectName(label, null);
}
