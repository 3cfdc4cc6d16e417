/**
 * The client of the node's HTTP API, and the only module that uses the network.
 *
 * A browser opens six connections per host for all tabs together. The event stream takes one and
 * file transfers at most three, so ordinary calls never wait for them.
 */

const TOKEN_KEY = "shardfeed.token";
const RECONNECT_DELAY_MS = 2000;
const MAX_PAGE_SIZE = 1000;
/** The lock names of the transfers that run unasked, and of those that the user waits for. */
const TRANSFER_SLOTS = { automatic: ["transfer-0", "transfer-1"], requested: ["transfer-2"] };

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
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(method, path, body, signal) {
  const headers = { authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` };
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
 * Runs `task` while it holds the first free lock of `names`, which all tabs share. A page on plain
 * HTTP at another address than loopback has no locks.
 * @template Result
 * @param {string[]} names
 * @param {() => Promise<Result>} task
 * @param {AbortSignal} [signal]
 * @returns {Promise<Result>}
 */
function runWithLock(names, task, signal) {
  if (!navigator.locks) return task();
  return new Promise((resolve, reject) => {
    const waiting = new AbortController();
    const options = { signal: AbortSignal.any([waiting.signal, signal ?? waiting.signal]) };
    const runTask = () => {
      if (waiting.signal.aborted) return undefined;
      waiting.abort();
      return task().then(resolve, reject);
    };
    for (const name of names) {
      navigator.locks.request(`shardfeed.${name}`, options, runTask).catch((error) => {
        if (signal?.aborted) reject(error);
      });
    }
  });
}

/**
 * @param {Blob} file
 * @param {string | undefined} groupId Makes the file private to this group.
 * @param {AbortSignal} signal
 * @returns {Promise<{blob_id: string, size: number}>}
 */
export async function uploadFile(file, groupId, signal) {
  const path = appendQuery("/v1/blobs", { group_id: groupId });
  return (await sendRequest("POST", path, file, signal)).json();
}

/**
 * Downloads a file that the node may first have to fetch from a peer.
 * @param {string} path
 * @param {object} options
 * @param {string} options.mediaType The type of the returned blob.
 * @param {number} [options.maxBytes] Marks a download that the user did not ask for, and limits it.
 * @param {AbortSignal} [options.signal]
 * @param {(share: number) => void} [options.handleProgress]
 * @returns {Promise<Blob | null>} `null` if the file is above `maxBytes`.
 */
export function downloadFile(path, { mediaType, maxBytes, signal, handleProgress }) {
  const readFile = async () => {
    const response = await sendRequest("GET", path, undefined, signal);
    const totalBytes = Number(response.headers.get("content-length"));
    if (maxBytes && totalBytes > maxBytes) return response.body?.cancel().then(() => null) ?? null;
    let receivedBytes = 0;
    const counter = new TransformStream({
      transform(chunk, controller) {
        receivedBytes += chunk.length;
        if (totalBytes > 0) handleProgress?.(receivedBytes / totalBytes);
        controller.enqueue(chunk);
      },
    });
    const blob = await new Response(response.body?.pipeThrough(counter)).blob().catch((error) => {
      signal?.throwIfAborted();
      throw new ApiError({ code: "conflict", reason: "file_unavailable", message: error.message });
    });
    return blob.slice(0, blob.size, mediaType);
  };
  return runWithLock(TRANSFER_SLOTS[maxBytes ? "automatic" : "requested"], readFile, signal);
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
  runWithLock(["events"], async () => {
    for (;;) {
      await readEvents(forwardEvent).catch((error) => console.info("event stream ended", error));
      forwardEvent("disconnected");
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
    }
  });
}

/**
 * `EventSource` cannot send the token, hence `fetch`.
 * @param {(type: string) => void} handleEvent
 */
async function readEvents(handleEvent) {
  const { body } = await sendRequest("GET", "/v1/events");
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
