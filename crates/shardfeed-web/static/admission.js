/** Keeps an account from being created in a browser context that its user will not return to. */

import { showInstruction } from "./notices.js";

/** The browsers inside other apps, which delete site data freely and cannot install a page. */
const EMBEDDED_BROWSER_PATTERN = /MicroMessenger|\bQQ\/|Weibo|DingTalk|AlipayClient|aweme/i;

/** On iOS a home-screen app has storage of its own. An iPad reports itself as a Macintosh. */
export const isIosBrowserTab =
  (/iPhone|iPad|iPod/.test(navigator.userAgent) ||
    (navigator.userAgent.includes("Macintosh") && navigator.maxTouchPoints > 1)) &&
  !(/** @type {{standalone?: boolean}} */ (navigator).standalone);

/**
 * A home-screen app on iOS shares no storage with the tab, so only its start URL can carry the link
 * that the tab shows. Without `start_url` in the manifest, that is the URL of the page.
 */
export function selectManifest() {
  if (isIosBrowserTab && /^#\/(\w+\/[0-9a-f]{64}|enrol\/)/i.test(location.hash))
    document.querySelector("link[rel=manifest]")?.setAttribute("href", "/host/link.webmanifest");
}

/** Returns whether the origin holds a store, or `null` if the browser cannot run a device. */
async function detectStore() {
  if (!navigator.locks || !navigator.serviceWorker) return null;
  try {
    const directory = await navigator.storage.getDirectory();
    return !(await directory.keys().next()).done;
  } catch (error) {
    console.warn("cannot open the origin-private file system", error);
    return null;
  }
}

/** Resolves once a device may start. A device that already exists here always starts. */
export async function waitForAdmission() {
  const hasStore = await detectStore();
  if (hasStore) return;
  if (EMBEDDED_BROWSER_PATTERN.test(navigator.userAgent)) await showInstruction("open_in_browser");
  if (hasStore === null) await showInstruction("unsupported");
  if (isIosBrowserTab) await showInstruction("install_first", "stay_in_browser");
}
