/** The client of the node's HTTP API. */

const TOKEN_KEY = "shardfeed.token";
const RECONNECT_DELAY_MS = 2000;
export const MAX_PAGE_SIZE = 1000;

/** The node refused a call, or did not answer (code `unreachable`). */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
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
 */
export async function sendRequest(method, path, body) {
  const headers = { authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(path, { method, headers, body }).catch((error) => {
    throw new ApiError("unreachable", error.message);
  });
  if (response.ok) return response;
  const { error } = await response.json();
  throw new ApiError(error.code, error.message);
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

/** @typedef {Record<string, string | number | null | undefined>} Parameters */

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
 * @returns {Promise<{items: any[], hasMore: boolean}>}
 */
export async function fetchList(path, key, parameters = {}, itemCount = Infinity) {
  const items = [];
  let after = null;
  do {
    const limit = Math.min(itemCount - items.length, MAX_PAGE_SIZE);
    const page = await fetchJson(path, { ...parameters, limit, after });
    items.push(...page[key]);
    after = page.next;
  } while (after && items.length < itemCount);
  return { items, hasMore: Boolean(after) };
}

/**
 * Calls `handleEvent` with the type of every server-sent event, and with `disconnected` when the
 * stream ends. It reconnects indefinitely. `EventSource` cannot send the token, hence `fetch`.
 * @param {(type: string) => void} handleEvent
 */
export async function subscribeEvents(handleEvent) {
  for (;;) {
    await readEvents(handleEvent).catch((error) => console.info("event stream ended", error));
    handleEvent("disconnected");
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}

/** @param {(type: string) => void} handleEvent */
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
