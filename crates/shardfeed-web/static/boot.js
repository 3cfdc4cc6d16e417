/** Starts the node in this browser, routes the app's requests to it, and then starts the app. */

import { isIosBrowserTab, selectManifest, waitForAdmission } from "./admission.js";
import { LIVENESS_CHANNEL } from "./channels.js";
import { NodeClient } from "./client.js";
import { showNotice, showProgress } from "./notices.js";
import { isFirefox, loadStartReserve, releaseStartReserve } from "./start-reserve.js";
import {
  applyUpdate,
  followRollback,
  installServiceWorker,
  monitorQuotaHeadroom,
  retryFailedUpdates,
  trustScriptUrl,
} from "./updates.js";

const APP_URL = "/app/js/main.js";
const WORKER_URL = "/host/worker.js";
const API_PATH_PATTERN = /^\/(v1\/|app\/qr\/|metrics$)/;
const DISMISSED_KEY = "shardfeed.storageNoticeDismissed";
/** The store's files stay locked for a moment after the previous worker has ended. */
const RESTART_DELAY_MS = 200;
const MAX_FAILURE_COUNT = 8;
/** The errors with which browsers refuse to open a file on a full disk. */
const STORAGE_ERROR_PATTERN = /UnknownError|NotFoundError|QuotaExceededError/;
/** The failures after which a new page has to fetch the files: its worker's, or another release's. */
const DOWNLOAD_ERROR_PATTERN =
  /cannot load the worker|imported module|module script|ReleaseChangedError/;
const RELOAD_DELAY_MS = 2000;
const PING_INTERVAL_MS = 2000;
const MAX_MISSED_PING_COUNT = 3;
const STOP_PREPARATION_MS = 150;

/**
 * Tells the user and the app while the tab that has the node does not answer. A suspended tab keeps
 * the store's files locked, so no other can take over.
 * @param {() => boolean} isExempt Whether this page waits for no other tab.
 */
function monitorLiveness(isExempt) {
  const channel = new BroadcastChannel(LIVENESS_CHANNEL);
  let missedCount = 0;
  /** @type {HTMLElement | undefined} */
  let notice;
  /** @param {number} count */
  function setMissedCount(count) {
    missedCount = count;
    if (count === 0) notice?.remove();
    if (count === MAX_MISSED_PING_COUNT + 1) notice = showNotice("waiting");
    document.documentElement.toggleAttribute("data-unresponsive", count > MAX_MISSED_PING_COUNT);
  }
  channel.onmessage = ({ data }) => data === "pong" && setMissedCount(0);
  setInterval(() => {
    if (document.hidden || isExempt()) return setMissedCount(0);
    setMissedCount(missedCount + 1);
    channel.postMessage("ping");
  }, PING_INTERVAL_MS);
}

/**
 * Firefox needs free space to close the files of `worker`, and can crash if it ends a worker during a
 * call on one. This blocks while both are arranged, because a page that is closing cannot await anything.
 * @param {Worker} worker
 */
function prepareFirefoxStop(worker) {
  worker.postMessage("halt");
  releaseStartReserve();
  const deadline = performance.now() + STOP_PREPARATION_MS;
  while (performance.now() < deadline);
}

/** A page never fetches a module again that it failed to load, so only a reload continues its download. */
async function reloadWhenReachable() {
  const probeRelay = () =>
    fetch("/", { method: "HEAD", cache: "no-store" }).then(
      ({ ok }) => ok,
      () => false,
    );
  do await new Promise((resolve) => setTimeout(resolve, RELOAD_DELAY_MS));
  while (!(await probeRelay()));
  location.reload();
}

/**
 * A failure, also that of a browser without WebRTC, only leaves a link unopened.
 * @param {SignalCommand | DialCommand} command
 */
function runWebRtcCommand(command) {
  import("./webrtc.js")
    .then(({ handleCommand }) => handleCommand(command))
    .catch((error) => console.info("cannot open a WebRTC stream", error));
}

/** Keeps a worker running while the page is, and returns the client of the origin's node. */
function startNode() {
  /** @type {Worker | undefined} */
  let worker;
  let isNodeHere = false;
  let failureCount = 0;
  /** @type {HTMLElement | undefined} */
  let notice;
  monitorLiveness(() => isNodeHere || failureCount >= MAX_FAILURE_COUNT);
  const client = new NodeClient(({ nodeId, downloadShare }) => {
    notice?.remove();
    if (downloadShare) showProgress(downloadShare);
    if (!nodeId) return;
    failureCount = 0;
    if (isNodeHere) loadStartReserve();
    // The engine has loaded, so the browser's cache already holds it.
    installServiceWorker();
  });

  function stopWorker() {
    if (isNodeHere && isFirefox && worker) prepareFirefoxStop(worker);
    worker?.terminate();
    worker = undefined;
    if (isNodeHere) client.forgetNode();
    isNodeHere = false;
  }

  /** @param {string} detail */
  function handleFailure(detail) {
    console.warn("the node failed", detail);
    stopWorker();
    const isStorageError = STORAGE_ERROR_PATTERN.test(detail);
    if (++failureCount < MAX_FAILURE_COUNT) {
      setTimeout(startWorker, RESTART_DELAY_MS * failureCount);
    } else if (DOWNLOAD_ERROR_PATTERN.test(detail) && !navigator.serviceWorker.controller) {
      reloadWhenReachable();
    } else {
      notice?.remove();
      notice = showNotice(isStorageError ? "storage_failed" : "failed", { detail });
    }
  }

  function startWorker() {
    if (worker) return;
    worker = new Worker(trustScriptUrl(WORKER_URL), { type: "module" });
    worker.onerror = (event) => event.message ?? handleFailure("cannot load the worker");
    worker.onmessage = ({ data }) => {
      if (data.type === "signal" || data.type === "dial") return runWebRtcCommand(data);
      if (data.type !== "starting") return handleFailure(data.message);
      isNodeHere = true;
      loadStartReserve();
    };
  }

  function resumeNode() {
    startWorker();
    client.sendMessage({ type: "hello" });
    client.sendMessage({ type: "network" });
  }

  startWorker();
  // A frozen page must not keep the node from the others. Ending it loses nothing that was saved.
  document.addEventListener("freeze", stopWorker);
  addEventListener("pagehide", stopWorker);
  document.addEventListener("resume", resumeNode);
  // A hidden page keeps its links, so that uploads finish. It may be frozen without time to save.
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) client.sendMessage({ type: "hidden" });
    else resumeNode();
  });
  addEventListener("online", resumeNode);
  return client;
}

/** @param {NodeClient} client */
function routeRequests(client) {
  const fetchFromNetwork = fetch;
  globalThis.fetch = async (input, options) => {
    const request = new Request(input, options);
    const { origin, pathname } = new URL(request.url);
    if (origin !== location.origin || !API_PATH_PATTERN.test(pathname)) {
      return fetchFromNetwork(request);
    }
    // A file is passed by reference, however large it is.
    const body = options?.body instanceof Blob ? options.body : await request.blob();
    return client.sendRequest(request, body);
  };
}

async function requestPersistence() {
  if ((await navigator.storage.persist()) || localStorage.getItem(DISMISSED_KEY)) return;
  const notice = showNotice(isIosBrowserTab ? "not_persistent_ios" : "not_persistent", {
    handleDismiss: () => localStorage.setItem(DISMISSED_KEY, "true"),
  });
  addEventListener(
    "appinstalled",
    async () => (await navigator.storage.persist()) && notice.remove(),
  );
}

selectManifest();
await waitForAdmission();
await monitorQuotaHeadroom();
await applyUpdate();
await followRollback();
retryFailedUpdates();
routeRequests(startNode());
document.documentElement.dataset.host = "browser";
requestPersistence();
import(APP_URL).catch((error) => {
  if (navigator.serviceWorker.controller || !DOWNLOAD_ERROR_PATTERN.test(String(error)))
    throw error;
  return reloadWhenReachable();
});
