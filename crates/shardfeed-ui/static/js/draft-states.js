/**
 * The text of drafts. It is in the memory of each tab and in a blob of IndexedDB, which is a file that is
 * deleted. Local storage keeps replaced values on disk, so it gets only an encrypted backup of a
 * state that IndexedDB lacks. The key is replaced once no backup is needed.
 */

import { accessDraftStore, createPrefixRange, getDraftKey, listSavedKeys } from "./draft-store.js";
import { readRecordInWorker } from "./record-reader.js";
import { chacha20 } from "./vendor/chacha.js";

const STATE_SUFFIX = ".state";
const BACKUP_SUFFIX = ".backup";
const REVISION = ".revision";
/** The checksum of the last state without a revision that was taken from local storage. */
const LEGACY_CHECKSUM = ".legacyChecksum";
/** Earlier releases appended these to a draft's key in local storage. The empty one names the text. */
const LEGACY_NAMES = /** @type {const} */ (["", ".id", ".submission", REVISION, LEGACY_CHECKSUM]);
/** `.quote` is the id of the quoted message, and `.mentions` has the mentioned users as JSON. */
const FIELD_NAMES = /** @type {const} */ ([...LEGACY_NAMES, ".quote", ".mentions"]);
const ENCRYPTION_KEY_NAME = "shardfeed.draftEncryptionKey";
const KEY_BYTES = 32;
const NONCE_BYTES = 12;

/** @typedef {Partial<Record<(typeof FIELD_NAMES)[number], string | null>>} DraftState */

/** By the key of the draft. @type {Map<string, DraftState>} */
const states = new Map();
/** The keys of the drafts whose state IndexedDB lacks. @type {Set<string>} */
const unsavedKeys = new Set();
/** @type {Uint8Array | undefined} */
let encryptionKey;
const channel = new BroadcastChannel("shardfeed.drafts");
/** Dispatches `change` after another tab has changed a draft. */
export const draftEvents = new EventTarget();

/**
 * @param {string} scope
 * @param {keyof DraftState} name
 */
export function getDraftField(scope, name) {
  return states.get(getDraftKey(scope))?.[name] ?? null;
}

/**
 * Changes the draft of `scope` in all tabs, and saves it.
 * @param {string} scope
 * @param {DraftState} fields
 */
export function updateDraftState(scope, fields) {
  const key = getDraftKey(scope);
  const revision = Math.max(getRevision(states.get(key)) + 1, Date.now());
  const state = { ...states.get(key), ...fields, [REVISION]: String(revision) };
  states.set(key, state);
  channel.postMessage({ key, state });
  return saveState(key);
}

/** @param {DraftState | null | undefined} state */
function getRevision(state) {
  return Number(state?.[REVISION] ?? -1);
}

/**
 * Replaces the state of `key` if `state` is newer, and returns whether it is.
 * @param {string} key
 * @param {DraftState | null | undefined} state
 */
function mergeState(key, state) {
  if (!state || getRevision(state) <= getRevision(states.get(key))) return false;
  states.set(key, state);
  draftEvents.dispatchEvent(new Event("change"));
  return true;
}

/** @param {string} key */
async function saveState(key) {
  const state = states.get(key);
  const fields = Object.fromEntries(FIELD_NAMES.map((name) => [name, state?.[name] ?? null]));
  // Revision 0 makes a release that does not read `blob` skip the record.
  const record =
    fields[""] || fields[".submission"] || fields[".quote"] || fields[".mentions"]
      ? { [REVISION]: "0", blob: new Blob([JSON.stringify(fields)]) }
      : fields;
  unsavedKeys.add(key);
  if (!(await accessDraftStore((store) => store.put(record, key + STATE_SUFFIX))))
    return writeBackups();
  if (states.get(key) === state) unsavedKeys.delete(key);
  for (const name of LEGACY_NAMES) localStorage.removeItem(key + name);
  const backup = localStorage.getItem(key + BACKUP_SUFFIX);
  if (!backup || getRevision(readBackup(key)) > getRevision(state)) return;
  localStorage.removeItem(key + BACKUP_SUFFIX);
  await rotateEncryptionKey();
}

/**
 * Returns what `saveState` or an earlier release saved in IndexedDB, or `null` if that is unreadable.
 * @param {string} recordKey
 */
async function readRecord(recordKey) {
  const hasRecord = await accessDraftStore((store) => store.count(recordKey));
  const result = hasRecord && (await readRecordInWorker(recordKey));
  if (result) return result.record;
  const record = await accessDraftStore((store) => store.get(recordKey));
  try {
    return record?.blob ? JSON.parse(await record.blob.text()) : record;
  } catch (error) {
    console.warn("cannot read a saved draft", error);
    return null;
  }
}

/** Saves the unsaved states synchronously. If no key could be saved, they are not encrypted. */
function writeBackups() {
  for (const key of unsavedKeys) {
    const state = states.get(key);
    const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const plaintext = new TextEncoder().encode(JSON.stringify(state));
    const ciphertext = encryptionKey && chacha20(encryptionKey, nonce, plaintext);
    const backup = ciphertext ? { nonce: [...nonce], ciphertext: [...ciphertext] } : { state };
    localStorage.setItem(key + BACKUP_SUFFIX, JSON.stringify(backup));
  }
}

/**
 * @param {string} key
 * @returns {DraftState | undefined}
 */
function readBackup(key) {
  try {
    const { state, nonce, ciphertext } = JSON.parse(
      localStorage.getItem(key + BACKUP_SUFFIX) ?? "{}",
    );
    if (!nonce || !encryptionKey) return state;
    const plaintext = chacha20(encryptionKey, Uint8Array.from(nonce), Uint8Array.from(ciphertext));
    return JSON.parse(new TextDecoder().decode(plaintext));
  } catch {
    // A killed browser restores a removed backup, whose key was replaced.
    return undefined;
  }
}

/**
 * Returns the state that an earlier release left in local storage. A killed browser restores one that
 * `record` has replaced, which then gets the lowest revision.
 * @param {string} key
 * @param {DraftState | null | undefined} record
 * @returns {DraftState | undefined}
 */
function readLegacyState(key, record) {
  const values = LEGACY_NAMES.map((name) => localStorage.getItem(key + name));
  if (values.every((value) => value === null)) return undefined;
  const state = Object.fromEntries(LEGACY_NAMES.map((name, index) => [name, values[index]]));
  if (state[REVISION] !== null) return state;
  const bytes = new TextEncoder().encode(JSON.stringify(values));
  state[LEGACY_CHECKSUM] = String(bytes.reduce((sum, byte) => (Math.imul(sum, 31) + byte) | 0, 0));
  const isNew = state[LEGACY_CHECKSUM] !== record?.[LEGACY_CHECKSUM];
  state[REVISION] = String(isNew && (state[""] || state[".submission"]) ? Date.now() : 0);
  return state;
}

async function loadEncryptionKey() {
  const bytes = await readRecord(ENCRYPTION_KEY_NAME);
  if (bytes) encryptionKey = Uint8Array.from(bytes);
}

/** Makes the removed backups undecryptable. It does nothing while a backup needs the key. */
async function rotateEncryptionKey() {
  if (listLocalKeys().some((key) => key.endsWith(BACKUP_SUFFIX) && readBackup(removeSuffix(key))))
    return;
  const bytes = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  const blob = new Blob([JSON.stringify([...bytes])]);
  if (!(await accessDraftStore((store) => store.put({ blob }, ENCRYPTION_KEY_NAME)))) return;
  encryptionKey = bytes;
  channel.postMessage({});
}

function listLocalKeys() {
  return Object.keys(localStorage).filter((key) => key.startsWith(getDraftKey("")));
}

/** @param {string} storageKey */
function removeSuffix(storageKey) {
  return getDraftKey(storageKey.slice(getDraftKey("").length).split(".")[0]);
}

/**
 * Loads the newest state of a draft, and moves it to IndexedDB if local storage has a version.
 * @param {string} key
 */
export async function loadDraftState(key) {
  const record = await readRecord(key + STATE_SUFFIX);
  const localStates = [readLegacyState(key, record), readBackup(key)];
  for (const state of [...localStates, record]) mergeState(key, state);
  if (localStates.some(Boolean)) await saveState(key);
}

export async function loadDraftStates() {
  const [savedKeys] = await Promise.all([listSavedKeys(getDraftKey("")), loadEncryptionKey()]);
  const stateKeys = savedKeys.filter((key) => key.endsWith(STATE_SUFFIX));
  const keys = new Set([...stateKeys, ...listLocalKeys()].map(removeSuffix));
  await Promise.all([...keys].map(loadDraftState));
  if (!encryptionKey) await rotateEncryptionKey();
}

/** Deletes the text and the files of all of the user's drafts. */
export async function clearDrafts() {
  states.clear();
  unsavedKeys.clear();
  for (const key of listLocalKeys()) localStorage.removeItem(key);
  await accessDraftStore((store) => store.delete(createPrefixRange(getDraftKey(""))));
  await rotateEncryptionKey();
}

/**
 * Lists the scopes of the drafts whose field `name` is set.
 * @param {keyof DraftState} name
 */
function listScopes(name) {
  const prefix = getDraftKey("");
  return [...states]
    .filter(([key, state]) => key.startsWith(prefix) && state[name])
    .map(([key]) => key.slice(prefix.length));
}

/** Lists the scopes of the drafts that have text or files. */
export async function listUnsentScopes() {
  const prefix = getDraftKey("");
  const savedScopes = (await listSavedKeys(prefix)).map((key) => key.slice(prefix.length));
  return [...listScopes(""), ...savedScopes.filter((scope) => !scope.includes("."))];
}

/** Lists the scopes of the drafts that are being published. */
export function listSubmittedScopes() {
  return listScopes(".submission");
}

channel.onmessage = ({ data }) =>
  data.key ? mergeState(data.key, data.state) : loadEncryptionKey();
// A page that is closed or suspended may not complete its writes to IndexedDB.
addEventListener("pagehide", writeBackups);
document.addEventListener("visibilitychange", writeBackups);
