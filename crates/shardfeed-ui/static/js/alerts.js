/** Shows the node's feed of alerts as notifications and a sound. One tab does that for all. */

import { fetchJson } from "./api.js";
import { describeNotice } from "./components/official-post.js";
import { summarizeEntry } from "./content.js";
import { translate } from "./i18n.js";
import { runInOneTab } from "./locks.js";
import { getRoute } from "./navigation.js";
import { isBrowserDevice, nodeEvents, status } from "./session.js";

const CURSOR_KEY = "shardfeed.alertCursor";
/** The tag of the notification that the service worker shows for a push. */
const PUSH_TAG = "push";
const TONE_FREQUENCIES_HZ = [880, 1175];
const TONE_SECONDS = 0.14;

/** The notifications that this page has created without a service worker. @type {Map<string, Notification>} */
const pageNotifications = new Map();

/** Returns whether the browser may show notifications. Some have no such API. */
export function getNotificationPermission() {
  return globalThis.Notification?.permission ?? "unsupported";
}

/** Only a browser device has a service worker. */
export async function findRegistration() {
  const registration = isBrowserDevice
    ? await navigator.serviceWorker?.getRegistration()
    : undefined;
  return registration?.active ? registration : undefined;
}

/** @param {number} count */
export function setAppBadge(count) {
  if ("setAppBadge" in navigator) navigator.setAppBadge(count).catch(console.info);
}

/** A browser plays nothing until the user has touched the page. */
function playTone() {
  const context = new AudioContext();
  for (const [index, frequency] of TONE_FREQUENCIES_HZ.entries()) {
    const startTime = index * TONE_SECONDS;
    const [oscillator, volume] = [
      new OscillatorNode(context, { frequency }),
      new GainNode(context),
    ];
    volume.gain.setValueAtTime(0.2, startTime);
    volume.gain.exponentialRampToValueAtTime(0.001, startTime + 2 * TONE_SECONDS);
    oscillator.connect(volume).connect(context.destination);
    oscillator.start(startTime);
    oscillator.stop(startTime + 2 * TONE_SECONDS);
  }
  setTimeout(() => context.close(), 1000);
}

/** @param {Alert} alert */
function describeAlert({ kind, unread_count, preview }) {
  const notice = preview?.notice && describeNotice(preview.notice);
  if (notice)
    return {
      title: `${notice.label} · ${preview.user_name}`,
      body: `${preview.notice?.text}\n${notice.times}`,
    };
  const userName = preview && (preview.user_name ?? translate("unnamedUser"));
  const isGroup = typeof preview?.group_name === "string";
  const text =
    kind === "invitation"
      ? translate("alertInvitation")
      : (preview?.entry &&
          summarizeEntry({ ...preview.entry, edited_text: preview.edited_text })) ||
        translate("alertMessage");
  const parts = [
    unread_count > 1 && translate("alertCount", { count: unread_count }),
    kind === "mention" && translate("alertMention"),
    preview?.is_imitation && `[${translate("badgeImitation")}]`,
    isGroup && `${userName}:`,
    text,
  ];
  const title = isGroup ? preview?.group_name || translate("unnamedGroup") : userName;
  return { title: title ?? "Shardfeed", body: parts.filter(Boolean).join(" ") };
}

/**
 * @param {Alert} alert
 * @param {boolean} silent
 * @param {ServiceWorkerRegistration | undefined} registration
 */
async function showNotification(alert, silent, registration) {
  const { title, body } = describeAlert(alert);
  const hash = alert.group_id ? `#/groups/${alert.group_id}` : "#/chats";
  const options = {
    body,
    silent,
    tag: alert.alert_id,
    renotify: !silent,
    requireInteraction: alert.kind === "urgent_notice",
    data: { hash },
  };
  if (registration) return registration.showNotification(title, options);
  const notification = new Notification(title, options);
  pageNotifications.set(alert.alert_id, notification);
  notification.onclose = () => {
    if (pageNotifications.get(alert.alert_id) === notification)
      pageNotifications.delete(alert.alert_id);
  };
  notification.onclick = () => {
    window.focus();
    location.assign(hash);
  };
}

/**
 * A page that the user is looking at only plays a sound, and not for the open chat.
 * @param {AlertList} list
 */
async function applyChanges({ alerts, withdrawn_ids, is_snapshot }) {
  const isPermitted = getNotificationPermission() === "granted";
  const registration = isPermitted ? await findRegistration() : undefined;
  const shown = [
    ...pageNotifications.values(),
    ...((await registration?.getNotifications()) ?? []),
  ];
  const isFocused = !document.hidden && document.hasFocus();
  for (const notification of shown) {
    const { tag } = notification;
    const isWithdrawn = is_snapshot
      ? !alerts.some((alert) => alert.alert_id === tag)
      : withdrawn_ids.includes(tag);
    if (tag === PUSH_TAG ? isFocused || alerts.length > 0 : isWithdrawn) notification.close();
  }
  const { name, id } = getRoute();
  const audible = alerts.findLast(
    (alert) => !alert.is_silent && !(isFocused && name === "groups" && id === alert.group_id),
  );
  let needsTone = Boolean(audible);
  for (const alert of isPermitted ? alerts : []) {
    if (!(alert.is_new && !isFocused) && !shown.some(({ tag }) => tag === alert.alert_id)) continue;
    // Chrome on Android has no notification without a service worker.
    await showNotification(alert, isFocused || alert !== audible, registration).then(() => {
      if (alert === audible && !isFocused) needsTone = false;
    }, console.info);
  }
  if (needsTone) playTone();
}

/** @param {AbortSignal} signal */
async function followFeed(signal) {
  let wakeUp = () => {};
  const options = { signal };
  for (const type of ["alerts", "reset"])
    nodeEvents.addEventListener(type, () => wakeUp(), options);
  window.addEventListener("focus", () => wakeUp(), options);
  while (!signal.aborted) {
    const change = new Promise((resolve) => {
      wakeUp = () => resolve(undefined);
    });
    try {
      /** @type {AlertList} */
      const list = await fetchJson("/v1/alerts", { after: localStorage.getItem(CURSOR_KEY) });
      signal.throwIfAborted();
      await applyChanges(list);
      localStorage.setItem(CURSOR_KEY, list.cursor);
    } catch (error) {
      console.info("cannot show the alerts", error);
    }
    await change;
  }
}

/**
 * The service worker reports a click on a notification, and asks whether a push needs one.
 * @param {MessageEvent} event
 */
function handleWorkerMessage({ data, ports }) {
  if (data?.type === "open") location.assign(data.hash);
  if (data?.type === "push" && status.peers.some((peer) => peer.connected && peer.is_relay))
    ports[0].postMessage("connected");
}

export function startAlerts() {
  if (status.is_relay) return;
  runInOneTab("alerts", followFeed);
  if (isBrowserDevice) navigator.serviceWorker?.addEventListener("message", handleWorkerMessage);
}
