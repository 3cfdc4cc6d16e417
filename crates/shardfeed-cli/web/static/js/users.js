/** User ids, follow links and profiles. */

import { fetchJson } from "./api.js";
import { readString } from "./content.js";
import { translate } from "./i18n.js";

/** A follow link opens the recipient's own node, which by default serves the app at this origin. */
const DEFAULT_ORIGIN = "http://127.0.0.1:7656";

/** @typedef {{user_id: string, name: string, about: string}} Profile */

/** @param {string} userId */
export function createFollowLink(userId) {
  return `${DEFAULT_ORIGIN}/#/users/${userId}`;
}

/**
 * Extracts the user id from a follow link or a bare id, ignoring case, width and whitespace.
 * @param {string} text
 */
export function parseUserId(text) {
  const normalized = text.normalize("NFKC").toLowerCase();
  const match =
    /\/users\/([0-9a-f]{64})\b/.exec(normalized) ??
    /(?:^|\/users\/)([0-9a-f]{64})$/.exec(normalized.replace(/\s/g, ""));
  if (!match) throw new Error(translate("errorInvalidUser"));
  return match[1];
}

/**
 * @param {string} userId
 * @returns {Promise<Profile>} Empty strings if this device has no profile of the user.
 */
export async function fetchProfile(userId) {
  const { name, about } = await fetchJson(`/v1/profiles/${userId}`);
  return { user_id: userId, name: readString(name), about: readString(about) };
}

/**
 * Adds each item's profile to a page of a list.
 * @template {{user_id: string}} Item
 * @param {{items: Item[], hasMore: boolean}} page
 */
export async function addProfiles({ items, hasMore }) {
  const requests = items.map(async (item) => ({ ...item, ...(await fetchProfile(item.user_id)) }));
  return { items: await Promise.all(requests), hasMore };
}
