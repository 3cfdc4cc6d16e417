/**
 * The text of drafts. It is in the memory of each tab and in a blob of IndexedDB, which is a file that is
 * deleted. `draft-backups.js` keeps a state that IndexedDB lacks.
 */

import {
  advanceEncryptionKey,
  listDraftBackups,
  loadEncryptionKey,
  writeBackup,
} from "./draft-backups.js";
import { accessDraftStore, createPrefixRange, getDraftKey, listSavedKeys } from "./draft-store.js";
import { readRecord } from "./record-reader.js";

const STATE_SUFFIX = ".state";
const REVISION = ".revision";
/** The checksum of the last state without a revision that was taken from local storage. */
const LEGACY_CHECKSUM = ".legacyChecksum";
/** Earlier releases appended these to a draft's key in local storage. The empty one names the text. */
const LEGACY_NAMES = /** @type {const} */ (["", ".id", ".submission", REVISION, LEGACY_CHECKSUM]);
/** `.quote` is the id of the quoted message, and `.mentions` has the mentioned users as JSON. */
const FIELD_NAMES = /** @type {const} */ ([...LEGACY_NAMES, ".quote", ".mentions"]);

/** @typedef {Partial<Record<(typeof FIELD_NAMES)[number], string | null>>} DraftState */

/** By the key of the draft. @type {Map<string, DraftState>} */
const states = new Map();
/** The keys of the drafts whose state IndexedDB lacks. @type {Set<string>} */
const unsavedKeys = new Set();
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
  const obsoleteBackups = listDraftBackups(key).filter(
    (backup) => getRevision(backup.state) <= getRevision(state),
  );
  for (const { name } of obsoleteBackups) localStorage.removeItem(name);
  if (obsoleteBackups.length > 0) await advanceEncryptionKey();
}

function writeBackups() {
  for (const key of unsavedKeys) writeBackup(key, states.get(key));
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
  const backupStates = listDraftBackups(key).map(({ state }) => state);
  const localStates = [readLegacyState(key, record), ...backupStates];
  for (const state of [...localStates, record]) mergeState(key, state);
  if (localStates.some(Boolean)) await saveState(key);
}

export async function loadDraftStates() {
  const [savedKeys] = await Promise.all([listSavedKeys(getDraftKey("")), loadEncryptionKey()]);
  const stateKeys = savedKeys.filter((key) => key.endsWith(STATE_SUFFIX));
  const keys = new Set([...stateKeys, ...listLocalKeys()].map(removeSuffix));
  await Promise.all([...keys].map(loadDraftState));
}

/** Deletes the text and the files of all of the user's drafts. */
export async function clearDrafts() {
  states.clear();
  unsavedKeys.clear();
  for (const key of listLocalKeys()) localStorage.removeItem(key);
  await accessDraftStore((store) => store.delete(createPrefixRange(getDraftKey(""))));
  await advanceEncryptionKey();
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

channel.onmessage = ({ data }) => mergeState(data.key, data.state);
// A page that is closed or suspended may not complete its writes to IndexedDB.
addEventListener("pagehide", writeBackups);
document.addEventListener("visibilitychange", writeBackups);
