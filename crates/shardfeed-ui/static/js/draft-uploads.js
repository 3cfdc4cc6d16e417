/**
 * Deletes the files that a send uploaded before it was cancelled, refused or interrupted. Equal files
 * have one id, so this waits until no tab is sending.
 */

import { fetchJson, sendJson } from "./api.js";
import { listSubmittedScopes } from "./draft-states.js";
import { accessDraftStore, getDraftKey, listSavedKeys } from "./draft-store.js";

const LOCK_NAME = "shardfeed.sending";
/** These releases ignore `unused_upload` and delete the file. A node may be rolled back to one. */
const OLD_VERSION_PATTERN = /^0\.[0-3]\./;

/** The uploads of this page, which IndexedDB lacks if the disk is full. @type {Set<string>} */
const pageBlobIds = new Set();
let sendCount = 0;

/** @param {string} blobId */
function getUploadKey(blobId) {
  return getDraftKey(`upload.${blobId}`);
}

/** @param {string} blobId */
export async function recordUpload(blobId) {
  pageBlobIds.add(blobId);
  await accessDraftStore((store) => store.put(true, getUploadKey(blobId)));
}

/**
 * Runs `send`, and then discards the uploads that no entry names.
 * @param {() => Promise<void>} send
 */
export async function runWithUploads(send) {
  sendCount++;
  try {
    await (navigator.locks?.request(LOCK_NAME, { mode: "shared" }, send) ?? send());
  } finally {
    sendCount--;
    discardUnusedUploads();
  }
}

/** Does nothing while a send is running. The end of that send, or the next start, repeats it. */
export async function discardUnusedUploads() {
  try {
    // Without locks, another tab may be about to publish its uploads.
    if (!navigator.locks) return await discardUploads([]);
    await navigator.locks.request(LOCK_NAME, { ifAvailable: true }, async (lock) => {
      if (!lock) return;
      const prefix = getUploadKey("");
      await discardUploads((await listSavedKeys(prefix)).map((key) => key.slice(prefix.length)));
    });
  } catch (error) {
    console.warn("cannot discard unused uploads", error);
  }
}

/** @param {string[]} savedBlobIds */
async function discardUploads(savedBlobIds) {
  for (const blobId of new Set([...savedBlobIds, ...pageBlobIds])) {
    const { version } = await fetchJson("/v1/status");
    if (OLD_VERSION_PATTERN.test(version ?? "0.0.")) return;
    if (sendCount > 0 || listSubmittedScopes().length > 0) return;
    await sendJson("DELETE", `/v1/blobs/${blobId}?unused_upload=true`);
    pageBlobIds.delete(blobId);
    await accessDraftStore((store) => store.delete(getUploadKey(blobId)));
  }
}
