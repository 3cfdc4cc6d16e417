/** Installs and activates the relay's releases. */

/** The relay replaces this by the version to which the engine migrates the store. */
const STORE_VERSION = "%STORE_VERSION%";
/** A relay whose release would refuse the store lacks this path, so the browser never installs that release. */
const SERVICE_WORKER_URL = `/service-worker-${STORE_VERSION}.js`;
/** Every release has this path. */
const LEGACY_SERVICE_WORKER_URL = "/service-worker.js";
/** Firefox's limit of 400 MiB, and room for what is written between two checks. */
const MIN_HEADROOM_BYTES = 500 << 20;
/** Keeps the cached release itself from changing the result. */
const HEADROOM_HYSTERESIS_BYTES = 50 << 20;
const HEADROOM_CHECK_INTERVAL_MS = 5000;
const STORE_VERSION_KEY = "shardfeed.storeVersion";
const UPDATE_TIMEOUT_MS = 2000;
/** Browsers stop a service worker after 30 s without an event. */
const KEEP_ALIVE_INTERVAL_MS = 10_000;
const UPDATE_RETRY_DELAY_MS = 5000;
/** Covers the installation of a release whose files are already cached. */
const INSTALLATION_TIMEOUT_MS = 4000;

/** An earlier release's page replaces the container's method; see `prepareUpgrade`. */
const registerScript = navigator.serviceWorker?.register.bind(navigator.serviceWorker);

/** The page's policy requires Trusted Types, which not every browser has. */
const scriptPolicy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("host", {
  createScriptURL: String,
});

/** @param {string} url */
export function trustScriptUrl(url) {
  return scriptPolicy?.createScriptURL(url) ?? url;
}

/** @param {unknown} error */
function reportUpdateFailure(error) {
  console.info("cannot check for an update", error);
  return undefined;
}

/**
 * On a full disk Firefox cannot start a service worker. After three navigations that one should have
 * handled, it deletes the data of an origin with little quota left. Such an origin must have none.
 * Returns whether this is such an origin. It needs no network.
 */
async function unregisterNearQuota() {
  if (!navigator.userAgent.includes("Firefox/")) return false;
  const registration = await navigator.serviceWorker.getRegistration();
  const estimate = await navigator.storage.estimate().catch(reportUpdateFailure);
  const minBytes = MIN_HEADROOM_BYTES + (registration ? 0 : HEADROOM_HYSTERESIS_BYTES);
  // The estimate fails on a full disk. A page without a controller shows that the worker failed too.
  const isNearQuota = estimate?.quota
    ? estimate.quota - (estimate.usage ?? 0) < minBytes
    : !registration || !navigator.serviceWorker.controller;
  if (isNearQuota) await registration?.unregister();
  return isNearQuota;
}

/** Removes the service worker now, or once the origin nears its quota. */
export function monitorQuotaHeadroom() {
  const checkHeadroom = () => unregisterNearQuota().catch(console.warn);
  setInterval(checkHeadroom, HEADROOM_CHECK_INTERVAL_MS);
  return checkHeadroom();
}

/** Returns the registration, unless the origin may have none or the relay lacks this release's script. */
export async function installServiceWorker() {
  if (await unregisterNearQuota().catch(() => true)) return undefined;
  return registerScript(trustScriptUrl(SERVICE_WORKER_URL)).catch(reportUpdateFailure);
}

/**
 * Activates a downloaded update if this is the only page. Every page then reloads, so none mixes
 * the files of two releases.
 */
export async function applyUpdate() {
  const isControlled = navigator.serviceWorker.controller !== null;
  navigator.serviceWorker.oncontrollerchange = () => isControlled && location.reload();
  const update = (await navigator.serviceWorker.getRegistration())?.waiting;
  update?.postMessage("activate");
  // The browser activates it only while the old service worker has no request to answer.
  if (update) await new Promise((resolve) => setTimeout(resolve, UPDATE_TIMEOUT_MS));
}

/** Continues each download of a release that fails. Chromium ends one after five minutes. */
export async function retryFailedUpdates() {
  const registration = await navigator.serviceWorker.ready;
  let failureCount = 0;
  function watchInstallation() {
    const worker = registration.installing;
    const retryIfFailed = () => {
      if (worker?.state !== "redundant") return;
      // Only a registration changes the URL, and only an update fetches the same URL again.
      const update = async () => {
        const current = await installServiceWorker();
        if (!current?.installing) await current?.update().catch(reportUpdateFailure);
      };
      setTimeout(update, UPDATE_RETRY_DELAY_MS * 2 ** failureCount++);
    };
    worker?.addEventListener("statechange", retryIfFailed, { once: true });
  }
  registration.addEventListener("updatefound", watchInstallation);
  watchInstallation();
}

/** Returns to the relay's release if the relay was rolled back before this one migrated the store. */
export async function followRollback() {
  const timeout = new AbortController();
  setTimeout(() => timeout.abort(), 2 * UPDATE_TIMEOUT_MS);
  const fetchStatus = (/** @type {string} */ url) =>
    fetch(url, { method: "HEAD", signal: timeout.signal }).then(
      ({ status }) => status,
      () => 0,
    );
  if (
    localStorage.getItem(STORE_VERSION_KEY) !== STORE_VERSION &&
    navigator.serviceWorker.controller &&
    (await fetchStatus(SERVICE_WORKER_URL)) === 404 &&
    (await fetchStatus(LEGACY_SERVICE_WORKER_URL)) === 200 &&
    (await (await navigator.serviceWorker.getRegistration())?.unregister())
  ) {
    location.reload();
    await new Promise(() => {});
  }
  localStorage.setItem(STORE_VERSION_KEY, STORE_VERSION);
}

/**
 * Runs before the boot script of an earlier release, while a transitional service worker serves
 * that. It installs this release under its own URL, and the earlier script then activates it.
 */
export async function prepareUpgrade() {
  // The earlier script would register its own URL again.
  Object.assign(navigator.serviceWorker, { register: installServiceWorker });
  retryFailedUpdates();
  setInterval(
    () => navigator.serviceWorker.controller?.postMessage("keep-alive"),
    KEEP_ALIVE_INTERVAL_MS,
  );
  await new Promise((resolve) => {
    setTimeout(resolve, INSTALLATION_TIMEOUT_MS);
    installServiceWorker().then((registration) => {
      if (registration?.installing) registration.installing.onstatechange = resolve;
      else resolve(undefined);
    });
  });
}
