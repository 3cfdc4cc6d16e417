/** Which voice notes this browser has played. */

import { status } from "./session.js";

const STORAGE_KEY = "shardfeed.heardNotes";
const MAX_NOTE_COUNT = 2000;

/**
 * `timestamps` has those of the notes' messages. All notes up to `endMs` count as heard.
 * @type {{endMs: number, timestamps: Record<string, number>} | undefined}
 */
let heardNotes;
addEventListener("storage", ({ key }) => {
  if (key === STORAGE_KEY) heardNotes = undefined;
});

/** @returns {NonNullable<typeof heardNotes>} */
function loadHeardNotes() {
  heardNotes ??= JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "null") ?? undefined;
  heardNotes ??= { endMs: -1, timestamps: {} };
  return heardNotes;
}

/**
 * @param {Entry} entry
 * @param {Attachment} attachment
 */
function getNoteKey({ entry_id }, { blob_id }) {
  return entry_id.slice(0, 10) + blob_id.slice(0, 4);
}

/**
 * Whether `attachment` is another member's voice note that was not played here.
 * @param {Entry} entry
 * @param {Attachment} attachment
 */
export function isUnheard(entry, attachment) {
  const { endMs, timestamps } = loadHeardNotes();
  const isReceived = entry.group_id !== null && entry.author !== status.user_id;
  return isReceived && entry.timestamp > endMs && !(getNoteKey(entry, attachment) in timestamps);
}

/**
 * @param {Entry} entry
 * @param {Attachment} attachment
 */
export function markHeard(entry, attachment) {
  if (!isUnheard(entry, attachment)) return;
  const notes = loadHeardNotes();
  notes.timestamps[getNoteKey(entry, attachment)] = Math.min(entry.timestamp, Date.now());
  const newestFirst = Object.entries(notes.timestamps).sort((left, right) => right[1] - left[1]);
  for (const [key, timestamp] of newestFirst.slice(MAX_NOTE_COUNT)) {
    notes.endMs = Math.max(notes.endMs, timestamp);
    delete notes.timestamps[key];
  }
  localStorage.setItem(STORAGE_KEY, JSON.stringify(notes));
}
