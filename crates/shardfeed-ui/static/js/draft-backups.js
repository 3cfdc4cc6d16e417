/**
 * Backups of the draft states that IndexedDB lacks. Local storage is synchronous, so a closing page can
 * write to it, but it keeps removed values on disk. Backups are therefore encrypted with a key in
 * IndexedDB, which advances to its next generation after a backup is removed.
 *
 * Each generation is derived from the previous one, and local storage announces it before IndexedDB has
 * it. So a page can always encrypt with a key that its successor has, without reading IndexedDB again.
 */

import { createRandomId } from "./api.js";
import { accessDraftStore, getDraftKey } from "./draft-store.js";
import { readRecord } from "./record-reader.js";
import { chacha20 } from "./vendor/chacha.js";

const BACKUP_SUFFIX = ".backup";
/** Ends the names of this page's backups, so that a slower tab cannot overwrite them with an older state. */
const PAGE_ID = createRandomId();
const ENCRYPTION_KEY_NAME = "shardfeed.draftEncryptionKey";
const GENERATION_NAME = "shardfeed.draftKeyGeneration";
const KEY_BYTES = 32;
const NONCE_BYTES = 12;

/** @typedef {{generation: number, bytes: Uint8Array}} EncryptionKey */
/** @typedef {import("./draft-states.js").DraftState} DraftState */

/** The last key that this page read or saved. @type {EncryptionKey | undefined} */
let savedKey;

function getCurrentGeneration() {
  return Math.max(Number(localStorage.getItem(GENERATION_NAME)) || 0, savedKey?.generation ?? 0);
}

/**
 * Returns the key of `generation`, or `undefined` if `savedKey` is missing or later.
 * @param {number} generation
 */
function deriveKey(generation) {
  if (!savedKey || generation < savedKey.generation) return undefined;
  let { bytes } = savedKey;
  for (let index = savedKey.generation; index < generation; index++)
    bytes = chacha20(bytes, new Uint8Array(NONCE_BYTES), new Uint8Array(KEY_BYTES));
  return bytes;
}

/**
 * Returns whether IndexedDB accepted the key.
 * @param {"add" | "put"} method
 * @param {() => EncryptionKey} createKey Runs when the transaction starts.
 */
async function saveKey(method, createKey) {
  let key;
  const isSaved = await accessDraftStore((store) => {
    key = createKey();
    // It is array-like, because 0.4.0 reads and writes an array of the bytes.
    const record = { ...key.bytes, length: KEY_BYTES, generation: key.generation };
    return store[method]({ blob: new Blob([JSON.stringify(record)]) }, ENCRYPTION_KEY_NAME);
  });
  if (isSaved) savedKey = key;
  return Boolean(isSaved);
}

/** Loads or creates the key. `add` fails if another tab was first, and `put` replaces an unreadable key. */
export async function loadEncryptionKey() {
  const createKey = () => ({
    generation: getCurrentGeneration(),
    bytes: crypto.getRandomValues(new Uint8Array(KEY_BYTES)),
  });
  for (const method of /** @type {const} */ (["add", "put"])) {
    const record = await readRecord(ENCRYPTION_KEY_NAME);
    if (record) savedKey = { generation: record.generation ?? 0, bytes: Uint8Array.from(record) };
    if (savedKey || (await saveKey(method, createKey))) return;
  }
}

/** Makes the removed backups undecryptable, unless a remaining backup needs their generation. */
export async function advanceEncryptionKey() {
  if (!savedKey) return loadEncryptionKey();
  localStorage.setItem(GENERATION_NAME, String(getCurrentGeneration() + 1));
  await saveKey("put", () => {
    const backups = listBackups(getDraftKey("")).filter(({ state }) => state);
    const generation = Math.min(
      getCurrentGeneration(),
      ...backups.map((backup) => backup.generation),
    );
    return { generation, bytes: /** @type {Uint8Array} */ (deriveKey(generation)) };
  });
}

/**
 * Saves `state` synchronously. If no key could be saved, it is not encrypted.
 * @param {string} draftKey
 * @param {DraftState | undefined} state
 */
export function writeBackup(draftKey, state) {
  const generation = getCurrentGeneration();
  const key = deriveKey(generation);
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const ciphertext = key && chacha20(key, nonce, new TextEncoder().encode(JSON.stringify(state)));
  const backup = ciphertext
    ? { generation, nonce: [...nonce], ciphertext: [...ciphertext] }
    : { state };
  localStorage.setItem(`${draftKey}${BACKUP_SUFFIX}.${PAGE_ID}`, JSON.stringify(backup));
}

/**
 * Returns no `state` if the backup is undecryptable: a killed browser restores removed backups.
 * `generation` is the latest one with which the backup stays readable.
 * @param {string} name
 * @returns {{name: string, generation: number, state?: DraftState}}
 */
function readBackup(name) {
  try {
    const backup = JSON.parse(localStorage.getItem(name) ?? "{}");
    const { state, generation = 0, nonce, ciphertext } = backup;
    const key = nonce && deriveKey(generation);
    if (!key) return { name, generation: Infinity, state };
    const plaintext = chacha20(key, Uint8Array.from(nonce), Uint8Array.from(ciphertext));
    return { name, generation, state: JSON.parse(new TextDecoder().decode(plaintext)) };
  } catch {
    return { name, generation: Infinity };
  }
}

/** @param {string} prefix The start of their names in local storage. */
function listBackups(prefix) {
  return Object.keys(localStorage)
    .filter((name) => name.startsWith(prefix) && name.includes(BACKUP_SUFFIX))
    .map(readBackup);
}

/**
 * Lists the backups of one draft that all pages have written.
 * @param {string} draftKey
 */
export function listDraftBackups(draftKey) {
  return listBackups(draftKey + BACKUP_SUFFIX);
}
