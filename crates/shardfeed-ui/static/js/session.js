/** The node's status, and queries that run again whenever the node reports a change. */

import { ApiError, fetchJson, sendJson, subscribeEvents } from "./api.js";
import { reportError } from "./errors.js";
import { useEffect, useState } from "./ui.js";

/** The minimum pause between refreshes, which bounds the load that the page adds to a catch-up. */
const REFRESH_PAUSE_MS = 250;
/** Byte counters change without an event. */
const POLL_INTERVAL_MS = 10_000;
/** The browser host sets this on the root element. */
const UNRESPONSIVE_ATTRIBUTE = "data-unresponsive";

/** The node's latest status. It is loaded before any view is rendered. @type {Status} */
export let status;
export let isNodeReachable = true;
/** Whether the node runs inside this browser. */
export const isBrowserDevice = document.documentElement.dataset.host === "browser";

/** Whether the tab that runs this browser's node has stopped answering. */
export function isNodeUnresponsive() {
  return document.documentElement.hasAttribute(UNRESPONSIVE_ATTRIBUTE);
}

/** Dispatches the node's events by their type. */
export const nodeEvents = new EventTarget();

/** The reload functions of the mounted queries. @type {Set<() => Promise<void>>} */
const queries = new Set();

/** Runs after each load of the status, before any view shows it. */
let handleStatus = async () => {};

/** Runs before the page reloads for another user or device. @type {(next: Status) => Promise<void>} */
let handleAccountChange = async () => {};

/** Reloads the page if the node has another user or device, so `status` never changes either. */
export async function refreshStatus() {
  /** @type {Status} */
  const next = await fetchJson("/v1/status");
  if (status && (next.user_id !== status.user_id || next.device_id !== status.device_id)) {
    await handleAccountChange(next);
    location.reload();
    await new Promise(() => {});
  }
  status = next;
  await handleStatus();
}

/** @param {(next: Status) => Promise<void>} handler */
export function setAccountChangeHandler(handler) {
  handleAccountChange = handler;
}

/** @param {() => Promise<void>} handler */
export function setStatusHandler(handler) {
  handleStatus = handler;
}

/** @param {() => void} renderPage */
export function startRefreshing(renderPage) {
  queries.add(async () => renderPage());
  new MutationObserver(renderPage).observe(document.documentElement, {
    attributeFilter: [UNRESPONSIVE_ATTRIBUTE],
  });
  subscribeEvents((type) => {
    nodeEvents.dispatchEvent(new Event(type));
    requestRefresh();
  });
  document.addEventListener("visibilitychange", requestRefresh);
  setInterval(() => document.hidden || requestRefresh(), POLL_INTERVAL_MS);
  reportNetworkChanges();
}

/** Tells the node when its links may have been cut. A change from Wi-Fi to mobile data fires no `online`. */
function reportNetworkChanges() {
  const reportChange = () => sendJson("POST", "/v1/network/change").catch(console.info);
  addEventListener("online", reportChange);
  const { connection } = /** @type {{connection?: EventTarget & {type?: string}}} */ (navigator);
  let type = connection?.type;
  connection?.addEventListener("change", () => {
    if (connection.type !== type) reportChange();
    type = connection.type;
  });
}

export async function refreshQueries() {
  isNodeReachable = await refreshStatus().then(
    () => true,
    (error) => {
      // A reinstalled node has another token. The start of the page says how to get access.
      if (error instanceof ApiError && error.code === "unauthorized") location.reload();
      return false;
    },
  );
  await Promise.all([...queries].map((reload) => reload()));
}

let isRefreshing = false;
let isRefreshRequested = false;

/** Requests during a refresh or the pause after it are merged into one further refresh. */
export async function requestRefresh() {
  isRefreshRequested = true;
  if (isRefreshing) return;
  isRefreshing = true;
  while (isRefreshRequested) {
    isRefreshRequested = false;
    await refreshQueries();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_PAUSE_MS));
  }
  isRefreshing = false;
}

/**
 * Sends a call that changes the node, and resolves once the page shows the result.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
export async function sendChange(method, path, body) {
  const response = await sendJson(method, path, body);
  await refreshQueries();
  return response;
}

/**
 * Returns the latest result of `fetchValue`, or `undefined` before the first.
 * @template Value
 * @param {() => Promise<Value>} fetchValue
 * @param {unknown[]} inputs The query starts again when one of them changes.
 * @returns {Value | undefined}
 */
export function useQuery(fetchValue, inputs = []) {
  const [result, setResult] = useState(/** @type {{value?: Value}} */ ({}));
  useEffect(() => {
    let requestCount = 0;
    let shownRequest = 0;
    let hasFailed = false;
    const reload = async () => {
      const request = ++requestCount;
      try {
        const value = await fetchValue();
        if (request < shownRequest || !queries.has(reload)) return;
        [shownRequest, hasFailed] = [request, false];
        setResult({ value });
      } catch (error) {
        // The header shows a stopped node. Any other error is reported once, not at each refresh.
        const isUnreachable = error instanceof ApiError && error.code === "unreachable";
        if (!isUnreachable && !hasFailed && queries.has(reload)) reportError(error);
        hasFailed = true;
      }
    };
    queries.add(reload);
    reload();
    return () => void queries.delete(reload);
  }, inputs);
  return result.value;
}
