/**
 * Fetches the pictures and voice notes of arriving entries into the node's cache, so that they open
 * without a network. The queue is in local storage, where it outlives the page.
 */

import { ApiError, downloadFile, fetchJson, fetchList, ignoreNotFound } from "./api.js";
import {
  getFilePath,
  isAudio,
  isPicture,
  MAX_AUTOMATIC_BYTES,
  readAttachments,
} from "./content.js";
import { nodeEvents, requestRefresh, setStatusHandler, status } from "./session.js";

/** A new device fetches only this many of the newest files. */
const MAX_QUEUE_LENGTH = 200;
const SCAN_PAGE_SIZE = 500;
/** The newly followed users whose entries one scan reads. */
const SCAN_AUTHOR_COUNT = 10;
/** The newest entries that are remembered for a file that many name. */
const MAX_ENTRY_ID_COUNT = 8;
/** The delay after a file's first failure. It doubles with each further one. */
const RETRY_DELAY_MS = 10_000;

/** @typedef {{path: string, timestamp: number, entryIds: string[]}} QueuedFile */
/** @typedef {{cursor?: string, files: QueuedFile[]}} Queue */

/** The files whose holders were out of reach. @type {Map<string, {count: number, retryTime: number}>} */
const failures = new Map();
let needsScan = true;
let needsFollowScan = true;
let isScanning = false;
let isDownloading = false;

function getQueueKey() {
  return `shardfeed.prefetch.${status.device_id}`;
}

/** @returns {Queue} */
function loadQueue() {
  /** @type {Queue} */
  const queue = JSON.parse(localStorage.getItem(getQueueKey()) ?? '{"files":[]}');
  // The queue of release 0.3.0 names no entries, so it is built again.
  return queue.files.every((file) => file.entryIds) ? queue : { files: [] };
}

/** @param {(queue: Queue) => Queue} update */
function updateQueue(update) {
  localStorage.setItem(getQueueKey(), JSON.stringify(update(loadQueue())));
}

function isEnabled() {
  return !status.is_relay && !(/** @type {any} */ (navigator).connection?.saveData);
}

/** Counts the queued files that have not been tried yet. */
export function countPendingFiles() {
  return isEnabled() ? loadQueue().files.filter(({ path }) => !failures.has(path)).length : 0;
}

/** Whether entries have arrived whose files are not queued yet. */
export let hasUnscannedEntries = false;

/** Queues the files of the next page of entries in chats and by followed users. */
async function scanEntries() {
  const parameters = { order: "arrival", limit: SCAN_PAGE_SIZE, after: loadQueue().cursor };
  /** @type {{entries: Entry[], next: string | null, resume: string}} */
  const page = await fetchJson("/v1/entries", parameters).catch((error) => {
    // A migration of the store invalidates the cursor.
    if (!(error instanceof ApiError && error.code === "invalid_argument")) throw error;
    return fetchJson("/v1/entries", { ...parameters, after: null });
  });
  const entries = page.entries.filter(
    (entry) => entry.author !== status.user_id && entry.content.attachments,
  );
  const follows = entries.some((entry) => !entry.group_id)
    ? (await fetchList("/v1/follows", "follows")).items
    : [];
  queueFiles(
    entries.filter(
      (entry) => entry.group_id || follows.some(({ user_id }) => user_id === entry.author),
    ),
  );
  updateQueue((queue) => ({ ...queue, cursor: page.resume }));
  return page.next !== null;
}

/** Queues the files of newly followed users, whose entries `scanEntries` may have passed before. */
async function scanNewFollows() {
  needsFollowScan = false;
  const key = `${getQueueKey()}.authors`;
  const scannedIds = new Set(localStorage.getItem(key)?.split(","));
  /** @type {string[]} */
  const userIds = (await fetchList("/v1/follows", "follows")).items.map(({ user_id }) => user_id);
  const newIds = loadQueue().cursor ? userIds.filter((userId) => !scannedIds.has(userId)) : [];
  for (const author of newIds.splice(0, SCAN_AUTHOR_COUNT)) {
    const parameters = { author, purpose: "posts", order: "newest", limit: SCAN_PAGE_SIZE };
    queueFiles((await fetchJson("/v1/entries", parameters)).entries);
  }
  const remainingIds = new Set(newIds);
  localStorage.setItem(key, userIds.filter((userId) => !remainingIds.has(userId)).join());
  needsFollowScan ||= remainingIds.size > 0;
}

/** Runs one slice of both scans, and returns whether any work remains. */
async function scanForFiles() {
  if (needsFollowScan) await scanNewFollows();
  return (await scanEntries()) || needsFollowScan;
}

/** @param {Entry[]} entries */
function queueFiles(entries) {
  updateQueue((queue) => {
    const files = new Map(queue.files.map((file) => [file.path, file]));
    for (const entry of entries) {
      for (const attachment of readAttachments(entry).filter(isPrefetched)) {
        const path = getFilePath(entry, attachment);
        const { timestamp = 0, entryIds = [] } = files.get(path) ?? {};
        files.set(path, {
          path,
          timestamp: Math.max(timestamp, Math.min(entry.timestamp, Date.now())),
          entryIds: [...new Set([entry.entry_id, ...entryIds])].slice(0, MAX_ENTRY_ID_COUNT),
        });
      }
    }
    const sorted = [...files.values()].sort((left, right) => right.timestamp - left.timestamp);
    return { ...queue, files: sorted.slice(0, MAX_QUEUE_LENGTH) };
  });
}

/** @param {Attachment} attachment */
function isPrefetched(attachment) {
  return (isPicture(attachment) || isAudio(attachment)) && attachment.size <= MAX_AUTOMATIC_BYTES;
}

/**
 * Whether the node still lists an entry that names `file`.
 * @param {QueuedFile} file
 */
async function hasEntry({ entryIds }) {
  for (const entryId of entryIds) {
    if (await fetchJson(`/v1/entries/${entryId}`).catch(ignoreNotFound)) return true;
  }
  return false;
}

async function downloadFiles() {
  const findNext = () =>
    loadQueue().files.find(({ path }) => !failures.has(path)) ??
    loadQueue().files.find(({ path }) => (failures.get(path)?.retryTime ?? 0) <= performance.now());
  for (
    let file = findNext();
    file && status.peers.some((peer) => peer.connected);
    file = findNext()
  ) {
    const { path } = file;
    try {
      if (await hasEntry(file))
        await downloadFile(path, {
          mediaType: "",
          priority: "prefetched",
          maxBytes: MAX_AUTOMATIC_BYTES,
        });
      updateQueue((queue) => ({
        ...queue,
        files: queue.files.filter((other) => other.path !== path),
      }));
      failures.delete(path);
    } catch {
      const count = failures.get(path)?.count ?? 0;
      failures.set(path, {
        count: count + 1,
        retryTime: performance.now() + RETRY_DELAY_MS * 2 ** count,
      });
    }
    requestRefresh();
  }
}

/** Continues the work unless a catch-up is running, with which it must not compete. */
async function continuePrefetch() {
  const peers = status.peers.filter((peer) => peer.connected);
  if (peers.length === 0) failures.clear();
  if (!isEnabled() || isScanning || !peers.some((peer) => peer.synced)) return;
  if (needsScan || needsFollowScan || hasUnscannedEntries) {
    [needsScan, isScanning] = [false, true];
    hasUnscannedEntries = await scanForFiles().catch((error) => {
      console.warn("cannot scan entries for files", error);
      needsScan = needsFollowScan = true;
      return false;
    });
    isScanning = false;
  }
  if (hasUnscannedEntries) requestRefresh();
  else if (!isDownloading) {
    isDownloading = true;
    downloadFiles().finally(() => {
      isDownloading = false;
    });
  }
}

export function startPrefetch() {
  for (const type of ["entries", "follows", "reset"]) {
    nodeEvents.addEventListener(type, () => {
      needsScan = true;
      needsFollowScan ||= type !== "entries";
    });
  }
  setStatusHandler(continuePrefetch);
}
