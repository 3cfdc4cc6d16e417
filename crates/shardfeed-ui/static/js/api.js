/**
 * The client of the node's HTTP API, and the only module that uses the network.
 *
 * A browser opens six connections per host for all tabs together. The event stream takes one and
 * file transfers at most four, so ordinary calls never wait for them.
 */

import { runInOneTab, runWithLock } from "./locks.js";

const TOKEN_KEY = "shardfeed.token";
const RECONNECT_DELAY_MS = 2000;
const MAX_PAGE_SIZE = 1000;
/** The lock names of the transfers of each priority. */
const TRANSFER_SLOTS = {
  visible: ["transfer-0", "transfer-1"],
  requested: ["transfer-2"],
  preview: ["transfer-3"],
};

/** The node refused a call, or did not answer (code `unreachable`). */
export class ApiError extends Error {
  /** @param {{code: string, reason?: string | null, message: string}} error */
  constructor({ code, reason, message }) {
    super(message);
    this.code = code;
    this.reason = reason;
  }
}

/**
 * Moves a `#token=` fragment from the address bar to local storage. A token that the node rejects
 * is discarded, so that a link from another site cannot sign the user out.
 */
export async function importToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  history.replaceState(null, "", "#/");
  const headers = { authorization: `Bearer ${encodeURIComponent(token)}` };
  if ((await fetch("/v1/status", { headers })).ok) localStorage.setItem(TOKEN_KEY, token);
}

/**
 * @param {string} method
 * @param {string} path
 * @param {BodyInit} [body]
 * @param {{signal?: AbortSignal, idempotencyKey?: string}} options
 */
export async function sendRequest(method, path, body, { signal, idempotencyKey } = {}) {
  const headers = {
    authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}`,
    ...(idempotencyKey && { "idempotency-key": idempotencyKey }),
  };
  const response = await fetch(path, { method, headers, body, signal }).catch((error) => {
    signal?.throwIfAborted();
    throw new ApiError({ code: "unreachable", message: error.message });
  });
  if (response.ok) return response;
  throw new ApiError((await response.json()).error);
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function sendJson(method, path, body) {
  return (await sendRequest(method, path, body && JSON.stringify(body))).json();
}

/** `crypto.randomUUID` is missing on plain HTTP. */
export function createRandomId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * Publishes `entry` once, however often it is sent with the same `idempotencyKey`.
 * @param {object} entry
 */
export async function publishEntry(entry, idempotencyKey = createRandomId()) {
  const response = await sendRequest("POST", "/v1/entries", JSON.stringify(entry), {
    idempotencyKey,
  });
  // The status has confirmed the entry, also if the node ends before the body.
  await response.text().catch(() => {});
}

/** @typedef {Record<string, string | number | boolean | null | undefined>} Parameters */

/**
 * @param {string} path
 * @param {Parameters} parameters Those that are `null` or `undefined` are omitted.
 */
export function appendQuery(path, parameters) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== null && value !== undefined) query.set(name, String(value));
  }
  return `${path}?${query}`;
}

/**
 * @param {string} path
 * @param {Parameters} parameters
 */
export function fetchJson(path, parameters = {}) {
  return sendJson("GET", appendQuery(path, parameters));
}

/**
 * Fetches the first `itemCount` items of a list, following `next`.
 * @param {string} path
 * @param {string} key The response field that holds the items.
 * @param {Parameters} parameters
 * @returns {Promise<Page<any>>}
 */
export async function fetchList(path, key, parameters = {}, itemCount = Infinity) {
  const items = [];
  let after = null;
  let lacksHistory = false;
  do {
    const limit = Math.min(itemCount - items.length, MAX_PAGE_SIZE);
    const page = await fetchJson(path, { ...parameters, limit, after });
    items.push(...page[key]);
    after = page.next;
    lacksHistory ||= page.lacks_history === true;
  } while (after && items.length < itemCount);
  return { items, hasMore: Boolean(after), lacksHistory };
}

/**
 * @param {Blob} file
 * @param {string | undefined} groupId Makes the file private to this group.
 * @param {AbortSignal} signal
 * @returns {Promise<{blob_id: string, size: number}>}
 */
export async function uploadFile(file, groupId, signal, keepsMetadata = false) {
  const path = appendQuery("/v1/blobs", { group_id: groupId, keep_metadata: keepsMetadata });
  return (await sendRequest("POST", path, file, { signal })).json();
}

/**
 * Resolves to the content of an MP3 file.
 * @param {Int16Array<ArrayBuffer>} samples Mono, at 16 kHz.
 */
export async function encodeSpeech(samples) {
  return (await sendRequest("POST", "/v1/speech", new Blob([samples]))).blob();
}

/**
 * Like `response.blob()`. Firefox logs an error if a blob's stream fails, even by a cancellation, so
 * that stream closes instead.
 * @param {Response} response
 * @param {(byteCount: number) => void} handleChunk
 */
async function readBody({ body }, handleChunk) {
  const reader = body?.getReader();
  let readError;
  const stream = new ReadableStream({
    async pull(controller) {
      const result = await reader?.read().catch((error) => {
        readError = error;
      });
      if (!result || result.done) return controller.close();
      handleChunk(result.value.length);
      controller.enqueue(result.value);
    },
    cancel: (reason) => reader?.cancel(reason),
  });
  const blob = await new Response(stream).blob();
  if (readError) throw readError;
  return blob;
}

/**
 * Downloads a file that the node may first have to fetch from a peer.
 * @param {string} path
 * @param {object} options
 * @param {string} options.mediaType The type of the returned blob.
 * @param {keyof typeof TRANSFER_SLOTS} [options.priority]
 * @param {number} [options.maxBytes]
 * @param {AbortSignal} [options.signal]
 * @param {(share: number) => void} [options.handleProgress]
 * @returns {Promise<Blob | null>} `null` if the file is above `maxBytes`.
 */
export function downloadFile(
  path,
  { mediaType, priority = "requested", maxBytes, signal, handleProgress },
) {
  const readFile = async (/** @type {AbortSignal} */ signal) => {
    const response = await sendRequest("GET", path, undefined, { signal });
    const totalBytes = Number(response.headers.get("content-length"));
    if (maxBytes && totalBytes > maxBytes) return response.body?.cancel().then(() => null) ?? null;
    let receivedBytes = 0;
    const countBytes = (/** @type {number} */ byteCount) => {
      receivedBytes += byteCount;
      if (totalBytes > 0) handleProgress?.(receivedBytes / totalBytes);
    };
    const blob = await readBody(response, countBytes).catch((error) => {
      signal?.throwIfAborted();
      throw new ApiError({ code: "conflict", reason: "file_unavailable", message: error.message });
    });
    return blob.slice(0, blob.size, mediaType);
  };
  return runWithLock(TRANSFER_SLOTS[priority], readFile, signal);
}

/**
 * Calls `handleEvent` with the type of every server-sent event, and with `disconnected` when the
 * stream ends. One tab holds the stream, reconnects indefinitely and forwards to the others.
 * @param {(type: string) => void} handleEvent
 */
export function subscribeEvents(handleEvent) {
  const channel = new BroadcastChannel("shardfeed.events");
  channel.addEventListener("message", ({ data }) => handleEvent(data));
  const forwardEvent = (/** @type {string} */ type) => {
    channel.postMessage(type);
    handleEvent(type);
  };
  runInOneTab("events", async (signal) => {
    while (!signal.aborted) {
      await readEvents(forwardEvent, signal).catch((error) =>
        console.info("event stream ended", error),
      );
      forwardEvent("disconnected");
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  });
}

/**
 * `EventSource` cannot send the token, hence `fetch`.
 * @param {(type: string) => void} handleEvent
 * @param {AbortSignal} signal
 */
async function readEvents(handleEvent, signal) {
  const { body } = await sendRequest("GET", "/v1/events", undefined, { signal });
  if (!body) return;
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (partialLine + chunk.value).split("\n");
    partialLine = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("data:")) handleEvent(JSON.parse(line.slice("data:".length)).type);
    }
  }
}

/**
 * Turns a `not_found` error into `null` and rethrows any other.
 * @param {unknown} error
 */
export function ignoreNotFound(error) {
  if (error instanceof ApiError && error.code === "not_found") return null;
  throw error;
}
