/**
 * Serves one release's files from a cache, so that the app opens without a network. A new release
 * is downloaded whole and used only once no page runs the old one.
 */

/** The relay replaces both placeholders. */
const VERSION = "%VERSION%";
const PATHS = "%PATHS%".split(" ");

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (globalThis));

async function downloadRelease() {
  const cache = await caches.open(VERSION);
  const downloads = PATHS.map(async (path) => {
    if (await cache.match(path, { ignoreVary: true })) return;
    const response = await fetch(path, { cache: "no-cache" });
    if (!response.ok || !response.headers.get("etag")?.includes(VERSION)) {
      throw new Error(`${path} is not of release ${VERSION}`);
    }
    await cache.put(path, response);
  });
  await Promise.all(downloads);
}

async function deleteOtherReleases() {
  for (const name of await caches.keys()) {
    if (name !== VERSION && !scope.registration.installing) await caches.delete(name);
  }
  await scope.clients.claim();
}

async function activateIfAlone() {
  const pages = await scope.clients.matchAll({ type: "window", includeUncontrolled: true });
  if (pages.length <= 1) await scope.skipWaiting();
}

scope.oninstall = (event) => event.waitUntil(downloadRelease());
scope.onactivate = (event) => event.waitUntil(deleteOtherReleases());
scope.onmessage = (event) => event.waitUntil(activateIfAlone());
scope.onfetch = (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin !== location.origin || !PATHS.includes(pathname)) return;
  const match = caches.match(pathname, { cacheName: VERSION, ignoreVary: true });
  event.respondWith(match.then((response) => response ?? fetch(event.request)));
};
