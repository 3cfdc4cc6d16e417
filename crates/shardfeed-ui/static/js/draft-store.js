/** The IndexedDB store of drafts, which has their files and the records of `draft-states.js`. */

import { status } from "./session.js";

export const DATABASE_NAME = "shardfeed.drafts";
export const STORE_NAME = "files";

/**
 * Runs a request and waits for its commit. Without storage it returns `null`, and a draft's files
 * last until the page closes.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 * @returns {Promise<any>}
 */
export async function accessDraftStore(createRequest) {
  try {
    const opening = indexedDB.open(DATABASE_NAME);
    await new Promise((resolve, reject) => {
      opening.addEventListener("upgradeneeded", () => opening.result.createObjectStore(STORE_NAME));
      opening.addEventListener("success", resolve);
      opening.addEventListener("error", () => reject(opening.error));
    });
    const transaction = opening.result.transaction(STORE_NAME, "readwrite");
    const request = createRequest(transaction.objectStore(STORE_NAME));
    opening.result.close();
    return await new Promise((resolve, reject) => {
      transaction.addEventListener("complete", () => resolve(request.result));
      transaction.addEventListener("abort", () => reject(transaction.error));
      // Otherwise a page that is suspended now would block the store for the other tabs.
      transaction.commit();
    });
  } catch (error) {
    console.warn("cannot access the saved drafts", error);
    return null;
  }
}

/** @param {string} scope */
export function getDraftKey(scope) {
  return `shardfeed.draft.${status.user_id}.${scope}`;
}

/** @param {string} prefix */
export function createPrefixRange(prefix) {
  return IDBKeyRange.bound(prefix, `${prefix}\uffff`);
}

/**
 * Lists the keys in IndexedDB that start with `prefix`.
 * @param {string} prefix
 * @returns {Promise<string[]>}
 */
export async function listSavedKeys(prefix) {
  return (await accessDraftStore((store) => store.getAllKeys(createPrefixRange(prefix)))) ?? [];
}
