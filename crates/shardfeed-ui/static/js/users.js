/** User ids, follow links and profiles. */

import { fetchJson, fetchList } from "./api.js";
import { InputError } from "./errors.js";
import { isBrowserDevice, status } from "./session.js";

/** Where a node on a computer serves the app by default. */
const DEFAULT_ORIGIN = "http://127.0.0.1:7656";

/** A browser device needs HTTPS, except on loopback. */
function findRelayOrigin() {
  const address = status.relay_web_address;
  if (!address) return null;
  const isLoopback = /^(localhost|127\.[\d.]+|\[::1\]):/.test(address);
  return `${isLoopback ? "http" : "https"}://${address.replace(/:443$/, "")}`;
}

/** Whether this browser device has a relay, but not the one that served its app. */
function isOriginRelayDown() {
  const address = `${location.hostname}:${location.port || (location.protocol === "https:" ? 443 : 80)}`;
  const relays = status.peers.filter((peer) => peer.is_relay && peer.connected);
  return relays.length > 0 && relays.every((peer) => peer.address !== address);
}

/**
 * Returns a link that opens the app of a relay that is up if there is one, and else the recipient's own node.
 * @param {string} userId
 */
export function createFollowLink(userId) {
  const origin = isBrowserDevice
    ? (isOriginRelayDown() && findRelayOrigin()) || location.origin
    : (status.browser_app_url ?? findRelayOrigin() ?? DEFAULT_ORIGIN);
  return `${origin}/#/users/${userId}`;
}

/**
 * Finds the user id in a follow link or a bare id, ignoring case, width, whitespace and punctuation.
 * @param {string} text
 */
export function findUserId(text) {
  const normalized = text.normalize("NFKC").toLowerCase();
  const match =
    /\/users\/([0-9a-f]{64})\b/.exec(normalized) ??
    /(?:^\W*|\/users\/)([0-9a-f]{64})\W*$/.exec(normalized.replace(/[\s\p{Cf}]/gu, ""));
  return match?.[1];
}

/** @param {string} text */
export function parseUserId(text) {
  const userId = findUserId(text);
  if (!userId) throw new InputError("errorInvalidUser");
  return userId;
}

/**
 * @param {string} userId
 * @returns {Promise<Profile>}
 */
export function fetchProfile(userId) {
  return fetchJson(`/v1/profiles/${userId}`);
}

/**
 * Adds a name to each item that the node listed without one.
 * @template {{user_id: string, name?: string | null}} Item
 * @param {Item[]} items
 * @returns {Promise<(Item & {name: string | null})[]>}
 */
export function addNames(items) {
  const addName = async (/** @type {Item} */ item) => ({
    ...item,
    name: item.name === undefined ? (await fetchProfile(item.user_id)).name : item.name,
  });
  return Promise.all(items.map(addName));
}

/**
 * Fetches a list of users with their names.
 * @param {string} path
 * @param {string} key
 * @returns {Promise<Page<any>>}
 */
export async function fetchUsers(path, key, itemCount = Infinity) {
  const page = await fetchList(path, key, {}, itemCount);
  return { ...page, items: await addNames(page.items) };
}
