/** Starts the node in this browser, routes the app's requests to it, and then starts the app. */

import { isIosBrowserTab, waitForAdmission } from "./admission.js";
import { NodeClient } from "./client.js";
import { showNotice, showProgress } from "./notices.js";

const APP_URL = "/app/js/main.js";
const WORKER_URL = "/host/worker.js";
const SERVICE_WORKER_URL = "/service-worker.js";
const API_PATH_PATTERN = /^\/(v1\/|app\/qr\/|metrics$)/;
const DISMISSED_KEY = "shardfeed.storageNoticeDismissed";
/** The store's files stay locked for a moment after the previous worker has ended. */
const RESTART_DELAY_MS = 200;
const MAX_FAILURE_COUNT = 8;
const UPDATE_TIMEOUT_MS = 2000;
const WAITING_NOTICE_DELAY_MS = 5000;

/** The page's policy requires Trusted Types, which not every browser has. */
const scriptPolicy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("host", {
  createScriptURL: String,
});

/** @param {typeof WORKER_URL | typeof SERVICE_WORKER_URL} url */
function trustScriptUrl(url) {
  return scriptPolicy?.createScriptURL(url) ?? url;
}

/** Keeps a worker running while the page is, and returns the client of the origin's node. */
function startNode() {
  /** @type {Worker | undefined} */
  let worker;
  let isNodeHere = false;
  let failureCount = 0;
  /** @type {HTMLElement | undefined} */
  let notice;
  const waitingTimer = setTimeout(() => {
    if (!isNodeHere) notice ??= showNotice("waiting");
  }, WAITING_NOTICE_DELAY_MS);
  const client = new NodeClient(({ nodeId, downloadShare }) => {
    clearTimeout(waitingTimer);
    notice?.remove();
    if (downloadShare) showProgress(downloadShare);
    if (!nodeId) return;
    failureCount = 0;
    installServiceWorker();
  });

  function stopWorker() {
    worker?.terminate();
    worker = undefined;
    if (isNodeHere) client.forgetNode();
    isNodeHere = false;
  }

  /** @param {string} detail */
  function handleFailure(detail) {
    console.warn("the node failed", detail);
    stopWorker();
    if (++failureCount < MAX_FAILURE_COUNT) {
      setTimeout(startWorker, RESTART_DELAY_MS * failureCount);
    } else {
      notice?.remove();
      notice = showNotice("failed", { detail });
    }
  }

  function startWorker() {
    if (worker) return;
    worker = new Worker(trustScriptUrl(WORKER_URL), { type: "module" });
    worker.onerror = (event) => event.message ?? handleFailure("cannot load the worker");
    worker.onmessage = ({ data }) => {
      if (data.type === "starting") isNodeHere = true;
      else handleFailure(data.message);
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

/** Called once the engine has loaded, so that the browser's cache already holds it. */
function installServiceWorker() {
  navigator.serviceWorker
    .register(trustScriptUrl(SERVICE_WORKER_URL))
    .catch((error) => console.info("cannot check for an update", error));
}

/**
 * Activates a downloaded update if this is the only page. Every page then reloads, so none mixes
 * the files of two releases.
 */
async function applyUpdate() {
  const isControlled = navigator.serviceWorker.controller !== null;
  navigator.serviceWorker.oncontrollerchange = () => isControlled && location.reload();
  const update = (await navigator.serviceWorker.getRegistration())?.waiting;
  update?.postMessage("activate");
  // The browser activates it only while the old service worker has no request to answer.
  if (update) await new Promise((resolve) => setTimeout(resolve, UPDATE_TIMEOUT_MS));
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

await waitForAdmission();
await applyUpdate();
routeRequests(startNode());
document.documentElement.dataset.host = "browser";
requestPersistence();
import(APP_URL);
