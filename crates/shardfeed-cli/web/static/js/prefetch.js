/**
 * Fetches the pictures and voice notes of arriving entries into the node's cache, so that they open
 * without a network. The queue is in local storage, where it outlives the page.
 */

import { ApiError, downloadFile, fetchJson, fetchList } from "./api.js";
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
/** The delay after a file's first failure. It doubles with each further one. */
const RETRY_DELAY_MS = 10_000;

/** @typedef {{cursor?: string, files: {path: string, timestamp: number}[]}} Queue */

/** The files whose holders were out of reach. @type {Map<string, {count: number, retryTime: number}>} */
const failures = new Map();
let needsScan = true;
let isScanning = false;
let isDownloading = false;

function getQueueKey() {
  return `shardfeed.prefetch.${status.device_id}`;
}

/** @returns {Queue} */
function loadQueue() {
  return JSON.parse(localStorage.getItem(getQueueKey()) ?? '{"files":[]}');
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
  const added = entries
    .filter((entry) => entry.group_id || follows.some(({ user_id }) => user_id === entry.author))
    .flatMap((entry) =>
      readAttachments(entry)
        .filter((file) => (isPicture(file) || isAudio(file)) && file.size <= MAX_AUTOMATIC_BYTES)
        .map((file) => ({
          path: getFilePath(entry, file),
          timestamp: Math.min(entry.timestamp, Date.now()),
        })),
    );
  updateQueue(({ files }) => ({
    cursor: page.resume,
    files: [...new Map([...added, ...files].map((file) => [file.path, file])).values()]
      .sort((left, right) => right.timestamp - left.timestamp)
      .slice(0, MAX_QUEUE_LENGTH),
  }));
  return page.next !== null;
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
  if (needsScan || hasUnscannedEntries) {
    [needsScan, isScanning] = [false, true];
    hasUnscannedEntries = await scanEntries().catch((error) => {
      console.warn("cannot scan entries for files", error);
      needsScan = true;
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
  for (const type of ["entries", "reset"]) {
    nodeEvents.addEventListener(type, () => {
      needsScan = true;
    });
  }
  setStatusHandler(continuePrefetch);
}
