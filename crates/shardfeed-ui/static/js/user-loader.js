/** Fetches what the node says of single users in batches. */

import { sendJson } from "./api.js";
import { nodeEvents } from "./session.js";

const MAX_BATCH_USERS = 1000;

/**
 * Returns a function that fetches the item of one user. The users that are asked for in one task share a
 * call, and a result is reused until one of `eventTypes`.
 * @template {{user_id: string}} Item
 * @param {string} key The last segment of the path, and the response field that holds the items.
 * @param {string[]} eventTypes
 * @returns {(userId: string, groupId?: string, version?: string | null) => Promise<Item | undefined>}
 */
export function createUserLoader(key, eventTypes) {
  /** @type {Map<string, Promise<Item | undefined>>} */
  const results = new Map();
  /** The request of each group that is not sent yet. @type {Map<string | undefined, {userIds: Set<string>, items: Promise<Item[]>}>} */
  const batches = new Map();
  for (const type of [...eventTypes, "reset", "disconnected"])
    nodeEvents.addEventListener(type, () => results.clear());

  /**
   * @param {string} userId
   * @param {string | undefined} groupId
   */
  async function fetchItem(userId, groupId) {
    let batch = batches.get(groupId);
    if (!batch || batch.userIds.size >= MAX_BATCH_USERS) {
      /** @type {Set<string>} */
      const userIds = new Set();
      const items = new Promise((resolve) => setTimeout(resolve)).then(async () => {
        batches.delete(groupId);
        const body = { user_ids: [...userIds], group_id: groupId };
        return (await sendJson("POST", `/v1/${key}`, body))[key];
      });
      batch = { userIds, items };
      batches.set(groupId, batch);
    }
    batch.userIds.add(userId);
    return (await batch.items).find((item) => item.user_id === userId);
  }

  return (userId, groupId, version) => {
    const resultKey = [groupId, userId, version].join();
    const forgetFailure = () => void results.delete(resultKey);
    const result = results.get(resultKey) ?? fetchItem(userId, groupId).catch(forgetFailure);
    results.set(resultKey, result);
    return result;
  };
}
