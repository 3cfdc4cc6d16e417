/**
 * Serves one release's files from a cache, so that the app opens without a network. A new release
 * is downloaded whole and used only once no page runs the old one.
 *
 * Under the URL of an earlier store version this worker is transitional: a relay that is rolled back
 * could replace it, so it must not migrate the store. It serves the earlier release, with a boot
 * script that installs this one under its own URL. Its download may outlast its installation.
 */

/** The relay replaces these placeholders. */
const VERSION = "%VERSION%";
const PATHS = "%PATHS%".split(" ");
const ENGINE_BYTES = Number("%ENGINE_BYTES%");
const ENGINE_PART_BYTES = Number("%ENGINE_PART_BYTES%");

const OWN_PATH = "/service-worker-%STORE_VERSION%.js";
const BOOT_PATH = "/host/boot.js";
const UPDATES_PATH = "/host/updates.js";
const TRANSITIONAL_BOOT_SCRIPT = `import { prepareUpgrade } from "${UPDATES_PATH}?${VERSION}";
await prepareUpgrade();
await import("${BOOT_PATH}?previous");`;
/** Chromium ends an installation after five minutes, and a page of release 0.3.0 starts no other. */
const TRANSITIONAL_DOWNLOAD_TIMEOUT_MS = 240_000;
const STALL_TIMEOUT_MS = 60_000;
/** Keeps the worker under this release's URL from repeating a transitional one's download. */
const DOWNLOAD_LOCK = `shardfeed.download.${VERSION}`;

const PUSH_TAG = "push";
/** A push has no content, and this worker cannot read the language that the user chose. */
const PUSH_TEXT = "新消息 · New message";
const PAGE_ANSWER_TIMEOUT_MS = 1000;

const ENGINE_PATH = "/host/engine_bg.wasm";
const PART_PATHS = Array.from(
  { length: Math.ceil(ENGINE_BYTES / ENGINE_PART_BYTES) },
  (_, index) => `/host/engine-parts/${index}`,
);

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (globalThis));
const download = new AbortController();
let progressTime = 0;

/** Returns the cache of the release that this worker serves, which is the oldest if it is transitional. */
async function findServedCacheName() {
  return location.pathname === OWN_PATH ? VERSION : ((await caches.keys())[0] ?? VERSION);
}

/**
 * @param {string} path
 * @param {RequestCache} cache
 */
async function fetchFile(path, cache = "no-cache") {
  const response = await fetch(path, { cache, signal: download.signal });
  if (!response.ok || !response.headers.get("etag")?.includes(VERSION)) {
    throw new Error(`${path} is not of release ${VERSION}`);
  }
  progressTime = performance.now();
  return response;
}

/**
 * Firefox ends a truncated Brotli body without an error. The second request bypasses the HTTP cache,
 * which may hold that body.
 * @param {string} path
 */
async function fetchCompleteFile(path) {
  for (const cache of /** @type {const} */ (["no-cache", "reload"])) {
    const response = await fetchFile(path, cache);
    const { size } = await response.clone().blob();
    if (size >= Number(response.headers.get("decoded-length"))) return response;
  }
  throw new Error(`the body of ${path} is shorter than its decoded-length header`);
}

/**
 * @param {Cache} cache
 * @param {string} path
 */
function findCached(cache, path) {
  return cache.match(path, { ignoreVary: true });
}

/** @param {number} index */
function computePartSize(index) {
  return Math.min(ENGINE_PART_BYTES, ENGINE_BYTES - index * ENGINE_PART_BYTES);
}

/**
 * Downloads the engine as one file, which compresses best, and saves each part as it arrives.
 * @param {Cache} cache
 */
async function streamEngineParts(cache) {
  const reader = (await fetchFile(ENGINE_PATH)).body?.getReader();
  let pending = new Blob();
  for (const [index, path] of PART_PATHS.entries()) {
    const size = computePartSize(index);
    while (pending.size < size) {
      const chunk = (await reader?.read())?.value;
      if (!chunk) throw new Error(`${ENGINE_PATH} ends in part ${index}`);
      progressTime = performance.now();
      pending = new Blob([pending, chunk]);
    }
    await cache.put(path, new Response(pending.slice(0, size)));
    pending = pending.slice(size);
  }
}

/** @param {Cache} cache */
async function downloadEngine(cache) {
  if (!(await findCached(cache, PART_PATHS[0]))) await streamEngineParts(cache);
  const parts = [];
  for (const [index, path] of PART_PATHS.entries()) {
    const cached = await findCached(cache, path);
    const part = await (cached ?? (await fetchCompleteFile(path))).blob();
    if (part.size !== computePartSize(index))
      throw new Error(`${path} has only ${part.size} bytes`);
    if (!cached) await cache.put(path, new Response(part));
    parts.push(part);
  }
  return new Response(new Blob(parts, { type: "application/wasm" }));
}

/** Continues an earlier attempt, because a browser limits the duration of an installation. */
async function downloadRelease() {
  const cache = await caches.open(VERSION);
  const downloads = PATHS.map(async (path) => {
    if (await findCached(cache, path)) return;
    const response = path === ENGINE_PATH ? downloadEngine(cache) : fetchCompleteFile(path);
    await cache.put(path, await response);
  });
  await Promise.all(downloads);
  for (const path of PART_PATHS) await cache.delete(path);
}

/**
 * A transitional worker that lacks the time takes over at once. Its download continues while a page
 * keeps it running, and the worker under this release's URL fetches whatever is then missing.
 */
async function installRelease() {
  const downloadOnce = () => navigator.locks.request(DOWNLOAD_LOCK, downloadRelease);
  if ((await findServedCacheName()) === VERSION) return downloadOnce();
  const timeout = new Promise((resolve) => setTimeout(resolve, TRANSITIONAL_DOWNLOAD_TIMEOUT_MS));
  await (await caches.open(VERSION)).put(UPDATES_PATH, await fetchCompleteFile(UPDATES_PATH));
  const completion = downloadOnce().then(() => true);
  completion.catch(() => download.abort());
  if (await Promise.race([completion, timeout])) return;
  setInterval(() => {
    if (performance.now() - progressTime > STALL_TIMEOUT_MS) download.abort();
  }, STALL_TIMEOUT_MS / 4);
  scope.skipWaiting();
}

async function deleteOtherReleases() {
  const isTransitional = (await findServedCacheName()) !== VERSION;
  for (const name of isTransitional ? [] : await caches.keys()) {
    if (name !== VERSION && !scope.registration.installing) await caches.delete(name);
  }
  await scope.clients.claim();
}

async function activateIfAlone() {
  const pages = await scope.clients.matchAll({ type: "window", includeUncontrolled: true });
  if (pages.length <= 1) await scope.skipWaiting();
}

/** @param {Request} request */
async function serveFile(request) {
  const { pathname, search } = new URL(request.url);
  const cacheName = search === `?${VERSION}` ? VERSION : await findServedCacheName();
  if (cacheName !== VERSION && pathname === BOOT_PATH && !search) {
    return new Response(TRANSITIONAL_BOOT_SCRIPT, {
      headers: { "content-type": "text/javascript" },
    });
  }
  return (await caches.match(pathname, { cacheName, ignoreVary: true })) ?? fetch(request);
}

/** @param {FetchEvent} event */
function handleFetch(event) {
  const { origin, pathname } = new URL(event.request.url);
  // An earlier release may have files that this one lacks.
  if (origin === location.origin && (PATHS.includes(pathname) || location.pathname !== OWN_PATH))
    event.respondWith(serveFile(event.request));
}

/** Resolves to whether a page is running and has a relay, so that it shows the alert itself. */
async function hasConnectedPage() {
  const pages = await scope.clients.matchAll({ type: "window", includeUncontrolled: true });
  return new Promise((resolve) => {
    setTimeout(resolve, pages.length > 0 ? PAGE_ANSWER_TIMEOUT_MS : 0, false);
    for (const page of pages) {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => resolve(true);
      page.postMessage({ type: "push" }, [port2]);
    }
  });
}

/** Safari cancels a subscription whose pushes show nothing, so even a needless one is shown for a moment. */
async function showPush() {
  const { registration } = scope;
  const silent = await hasConnectedPage();
  const options = { body: PUSH_TEXT, tag: PUSH_TAG, silent, data: { hash: "#/chats" } };
  await registration.showNotification("Shardfeed", options);
  const needless = silent ? await registration.getNotifications({ tag: PUSH_TAG }) : [];
  for (const notification of needless) notification.close();
}

/** @param {Notification} notification */
async function openNotification(notification) {
  const { hash } = notification.data;
  notification.close();
  const [page] = await scope.clients.matchAll({ type: "window" });
  page?.postMessage({ type: "open", hash });
  await (page?.focus() ?? scope.clients.openWindow(`/${hash}`));
}

scope.oninstall = (event) => event.waitUntil(installRelease());
scope.onactivate = (event) => event.waitUntil(deleteOtherReleases());
scope.onmessage = (event) => event.waitUntil(activateIfAlone());
scope.onfetch = handleFetch;
scope.onpush = (event) => event.waitUntil(showPush());
scope.onnotificationclick = (event) => event.waitUntil(openNotification(event.notification));
