/** The browser's Web Push subscription, with a VAPID key that this device gives to its mirrors. */

import { findRegistration } from "./alerts.js";
import { ApiError, fetchJson } from "./api.js";
import { isBrowserDevice, sendChange } from "./session.js";

/** A browser that cannot reach its push service may never answer. */
const SUBSCRIBE_TIMEOUT_MS = 30_000;

export const isPushSupported = isBrowserDevice && "PushManager" in window;

/** @param {ArrayBuffer} bytes */
function encodeBase64Url(bytes) {
  const text = btoa(String.fromCharCode(...new Uint8Array(bytes)));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

async function findSubscription() {
  return (await findRegistration())?.pushManager.getSubscription();
}

/** @param {ArrayBuffer} applicationServerKey */
async function createSubscription(applicationServerKey) {
  const { pushManager } = await navigator.serviceWorker.ready;
  await (await pushManager.getSubscription())?.unsubscribe();
  return pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
}

export async function enablePush() {
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const keys = await crypto.subtle.generateKey(algorithm, true, ["sign"]);
  const publicKey = await crypto.subtle.exportKey("raw", keys.publicKey);
  /** @type {Promise<never>} */
  const timeout = new Promise((_, reject) => setTimeout(reject, SUBSCRIBE_TIMEOUT_MS, "timeout"));
  const { endpoint } = await Promise.race([createSubscription(publicKey), timeout]).catch(
    (error) => {
      throw new ApiError({ code: "conflict", reason: "push_unavailable", message: String(error) });
    },
  );
  await sendChange("PUT", "/v1/alerts/push", {
    endpoint,
    private_key: (await crypto.subtle.exportKey("jwk", keys.privateKey)).d,
    public_key: encodeBase64Url(publicKey),
  });
}

export async function disablePush() {
  await sendChange("DELETE", "/v1/alerts/push");
  await (await findSubscription())?.unsubscribe();
}

/** Subscribes again if push is on and the browser has dropped the subscription. */
export async function renewPush() {
  if (!isPushSupported) return;
  const { endpoint } = await fetchJson("/v1/alerts/push");
  if (!endpoint || endpoint === (await findSubscription())?.endpoint) return;
  await (Notification.permission === "granted" ? enablePush() : disablePush());
}
