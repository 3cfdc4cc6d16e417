/**
 * Where drafts are saved. Local storage has their text and is read synchronously, but a killed browser
 * loses its last writes. IndexedDB has their files, and a copy of the rest that survives a kill.
 */

import { status } from "./session.js";

const STORE_NAME = "files";
const STATE_SUFFIX = ".state";
const REVISION_SUFFIX = ".revision";
/** The suffixes of a draft's keys in local storage. */
const FIELD_SUFFIXES = ["", ".id", ".submission", REVISION_SUFFIX];

/**
 * Runs a request and waits for its commit. Without storage it returns `null`, and a draft's files
 * last until the page closes.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 * @returns {Promise<any>}
 */
export async function accessDraftStore(createRequest) {
  try {
    const opening = indexedDB.open("shardfeed.drafts");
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

/**
 * Copies the draft of `scope` from local storage to IndexedDB, as a new revision.
 * @param {string} scope
 */
export async function saveDraftState(scope) {
  const key = getDraftKey(scope);
  const revision = Math.max(Number(localStorage.getItem(key + REVISION_SUFFIX)) + 1, Date.now());
  localStorage.setItem(key + REVISION_SUFFIX, String(revision));
  const fields = Object.fromEntries(
    FIELD_SUFFIXES.map((suffix) => [suffix, localStorage.getItem(key + suffix)]),
  );
  // A replaced value stays in the free pages or the log of IndexedDB, but a blob is a file that is deleted.
  // Revision 0 makes a release that does not read `blob` skip the record.
  const record =
    fields[""] || fields[".submission"]
      ? { [REVISION_SUFFIX]: "0", blob: new Blob([JSON.stringify(fields)]) }
      : fields;
  await accessDraftStore((store) => store.put(record, key + STATE_SUFFIX));
}

/**
 * Returns the fields that `saveDraftState` saved under `stateKey`, or `null` if they are unreadable.
 * @param {string} stateKey
 */
async function readDraftState(stateKey) {
  const record = await accessDraftStore((store) => store.get(stateKey));
  try {
    return record?.blob ? JSON.parse(await record.blob.text()) : record;
  } catch (error) {
    console.warn("cannot read a saved draft", error);
    return null;
  }
}

/** Copies each draft back of which local storage has an older revision. */
export async function restoreDraftStates() {
  const restoreState = async (/** @type {string} */ stateKey) => {
    const key = stateKey.slice(0, -STATE_SUFFIX.length);
    const fields = await readDraftState(stateKey);
    const localRevision = Number(localStorage.getItem(key + REVISION_SUFFIX));
    if (!fields || Number(fields[REVISION_SUFFIX]) <= localRevision) return;
    for (const suffix of FIELD_SUFFIXES) {
      if (fields[suffix] === null) localStorage.removeItem(key + suffix);
      else localStorage.setItem(key + suffix, fields[suffix]);
    }
  };
  const keys = await listSavedKeys(getDraftKey(""));
  await Promise.all(keys.filter((key) => key.endsWith(STATE_SUFFIX)).map(restoreState));
}

/** Lists the scopes of the drafts that have text or files. */
export async function listUnsentScopes() {
  const prefix = getDraftKey("");
  return [...Object.keys(localStorage), ...(await listSavedKeys(prefix))]
    .filter((key) => key.startsWith(prefix))
    .map((key) => key.slice(prefix.length))
    .filter((scope) => !scope.includes("."));
}

/** Lists the scopes of the drafts that are being published. */
export function listSubmittedScopes() {
  const [prefix, suffix] = [getDraftKey(""), ".submission"];
  return Object.keys(localStorage)
    .filter((key) => key.startsWith(prefix) && key.endsWith(suffix))
    .map((key) => key.slice(prefix.length, -suffix.length));
}
