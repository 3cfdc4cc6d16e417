/**
 * Chromium keeps the file of a deleted blob while a script that has read it may have a handle, which is
 * until a garbage collection. A worker gives up its handles when it ends, so one reads the drafts.
 */

import { accessDraftStore, DATABASE_NAME, STORE_NAME } from "./draft-store.js";

const WORKER_URL = "/app/js/record-worker.js";
const READ_TIMEOUT_MS = 2000;

const isChromium = navigator.userAgent.includes("Chrome/");
const scriptPolicy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("drafts", {
  createScriptURL: () => WORKER_URL,
});
/** @type {Worker | undefined} */
let worker;
let pendingCount = 0;

/**
 * Returns the record with `recordKey`, or the parsed content of its `blob`, or `null` if it is unreadable.
 * @param {string} recordKey
 */
export async function readRecord(recordKey) {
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

/**
 * After `null` the page must read the record itself.
 * @param {string} key
 * @returns {Promise<{record: any} | null>}
 */
async function readRecordInWorker(key) {
  if (!isChromium) return null;
  pendingCount++;
  try {
    return await new Promise((resolve) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => resolve(data);
      setTimeout(resolve, READ_TIMEOUT_MS, null);
      worker ??= new Worker(scriptPolicy?.createScriptURL("") ?? WORKER_URL);
      worker.addEventListener("error", () => resolve(null));
      worker.postMessage({ databaseName: DATABASE_NAME, storeName: STORE_NAME, key }, [port2]);
    });
  } catch {
    return null;
  } finally {
    if (--pendingCount === 0) {
      worker?.terminate();
      worker = undefined;
    }
  }
}
