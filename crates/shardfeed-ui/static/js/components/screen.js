/** The frame of every view: title, sync indicator, warnings, scrolling content and footer. */

import { translate } from "../i18n.js";
import { getScrollKeeper, goBack } from "../navigation.js";
import { countPendingFiles } from "../prefetch.js";
import { isBrowserDevice, isNodeReachable, isNodeUnresponsive, status } from "../session.js";
import { html, useLayoutEffect, useMemo, useRef } from "../ui.js";
import { UserBadges } from "./badges.js";
import { renderIconButton } from "./controls.js";
import { AmbiguousId } from "./user.js";

/** The entry count at which the current catch-up began. @type {number | undefined} */
let entryCountBeforeSync;

/**
 * @param {object} props
 * @param {string} props.title
 * @param {string | null} [props.userId] The user whose name `title` is.
 * @param {string} [props.parentHash] Adds a back button.
 * @param {Child} [props.actions] Shown beside the title.
 * @param {Child} [props.banner] Stays below the title.
 * @param {Child} [props.footer]
 * @param {() => void} [props.handleScroll]
 * @param {Child} props.children
 */
export function Screen({
  title,
  userId,
  parentHash,
  actions,
  banner,
  footer,
  handleScroll,
  children,
}) {
  const main = useRef(/** @type {HTMLElement | null} */ (null));
  const keeper = useMemo(getScrollKeeper, []);
  useLayoutEffect(() => (main.current ? keeper.attach(main.current) : undefined), []);
  keeper.recordPendingScroll();
  useLayoutEffect(() => keeper.restore());
  const warning = findWarning();
  return html`
    <header>
      <div class="row">
        ${parentHash && renderIconButton("back", translate("back"), () => goBack(parentHash))}
        <h1 class="grow truncate" dir="auto">${title}</h1>
        ${userId && html`<${AmbiguousId} userId=${userId} name=${title} />`}${renderSyncIndicator()}${actions}
      </div>
      ${userId && html`<${UserBadges} userId=${userId} name=${title} />`}
      ${warning && html`<a class="notice" href=${warning.href}>${translate(warning.key)}</a>`}
      ${banner}
    </header>
    <main ref=${main} onScroll=${handleScroll}><div class="stack">${children}</div></main>
    ${footer && html`<footer class="stack">${footer}</footer>`}`;
}

/**
 * Returns why `refusals` were made, if there are any.
 * @param {Refusals} refusals
 */
export function findRefusal(refusals) {
  return /** @type {const} */ (["store_full", "author_quota", "not_admitted", "mirror_full"]).find(
    (reason) => refusals[reason] > 0,
  );
}

/**
 * Returns the condition, if any, that keeps entries from reaching others or this device.
 * @returns {{key: import("../i18n.js").MessageKey, href: string} | undefined}
 */
function findWarning() {
  if (status.disk_full) return { key: "error_disk_full", href: "#/storage" };
  if (status.is_sync_suspended) return { key: "syncPaused", href: "#/network" };
  const chosenPeers = status.peers.filter(isChosenPeer);
  const [side] = chosenPeers.flatMap((peer) => peer.must_upgrade ?? []);
  if (side) return { key: getUpgradeKey(side), href: "#/network" };
  if (chosenPeers.some((peer) => peer.key_changed))
    return { key: "keyChangedWarning", href: "#/network" };
  if (status.is_relay) return undefined;
  if (status.is_link_code_used) return { key: "linkCodeUsed", href: "#/devices" };
  const deviceState = getDeviceState();
  if (deviceState !== "live") return { key: `deviceWarning_${deviceState}`, href: "#/devices" };
  if (status.is_account_missing) return { key: "accountMissing", href: "#/devices" };
  if (status.needs_recovery_phrase) return { key: "phraseNeeded", href: "#/devices" };
  if (status.peers.some(exceedsLocalLimit)) return { key: "storageRefusing", href: "#/storage" };
  if (status.peers.some((peer) => peer.suggested_relay))
    return { key: "relaySuggestion", href: "#/network" };
  const relays = status.peers.filter((peer) => peer.connected && peer.is_relay);
  const [admission] = relays.flatMap((peer) => peer.admission_refusal ?? []);
  if (admission) return { key: `admission_${admission}`, href: "#/community" };
  const [refusal] = relays.flatMap((peer) => findRefusal(peer.refused_by_peer) ?? []);
  return refusal && { key: `refusal_${refusal}`, href: "#/network" };
}

/** @param {Peer} peer */
export function isChosenPeer({ source }) {
  return source === "saved" || source === "configured";
}

/**
 * @param {NonNullable<Peer["must_upgrade"]>} side
 * @returns {import("../i18n.js").MessageKey}
 */
export function getUpgradeKey(side) {
  return side === "this_node" && isBrowserDevice ? "upgrade_browser" : `upgrade_${side}`;
}

export function getDeviceState() {
  if (status.is_removed) return "removed";
  return status.is_suspended ? "suspended" : status.is_linked ? "live" : "unlinked";
}

/**
 * Whether a storage limit makes this device refuse entries that `peer` holds for it.
 * @param {Peer} peer
 */
function exceedsLocalLimit({ refused_from_peer: { store_full, author_quota } }) {
  return !status.is_relay && store_full + author_quota > 0;
}

/** @param {Peer} peer */
export function getPeerState(peer) {
  if (!peer.connected) return "unreachable";
  if (peer.suggested_relay) return "notAdded";
  if (exceedsLocalLimit(peer)) return "full";
  if (peer.admission_refusal || findRefusal(peer.refused_by_peer)) return "refused";
  if (!peer.synced) return "syncing";
  return peer.unreachable_relay_count > 0 ? "partitioned" : "synced";
}

function getSyncState() {
  if (isNodeUnresponsive()) return "waiting";
  if (!isNodeReachable) return "stopped";
  const states = status.peers.map(getPeerState).filter((state) => state !== "unreachable");
  const deviceState = getDeviceState();
  if (deviceState === "removed" || deviceState === "suspended") return deviceState;
  if (states.length === 0) return "offline";
  if (deviceState === "unlinked") return deviceState;
  if (status.is_account_missing) return "noAccount";
  if (states.includes("notAdded")) return "noRelay";
  if (states.includes("full")) return "full";
  if (status.catch_up || states.includes("syncing")) return "syncing";
  if (states.includes("refused")) return "refused";
  return states.includes("partitioned") ? "partitioned" : "synced";
}

/** @param {NonNullable<typeof status.catch_up>} catchUp */
function describeCatchUp({ fetched_bytes, remaining_bytes, remaining_s }) {
  const percent = Math.floor((100 * fetched_bytes) / (fetched_bytes + remaining_bytes));
  return remaining_s === null || remaining_s < 60
    ? translate("syncPercent", { percent })
    : translate("syncEstimate", { percent, minutes: Math.round(remaining_s / 60) });
}

/** If the size of the backlog is unknown, progress is the number of entries received. */
function renderSyncIndicator() {
  const state = getSyncState();
  if (state !== "syncing" || entryCountBeforeSync === undefined)
    entryCountBeforeSync = status.entry_count;
  const count = status.entry_count - entryCountBeforeSync;
  const fileCount = state === "synced" || state === "partitioned" ? countPendingFiles() : 0;
  if (fileCount > 0)
    return html`<a class="tag syncing" href="#/network">${translate("syncFiles", { count: fileCount })}</a>`;
  if (state === "syncing" && status.catch_up)
    return html`<a class="tag syncing" href="#/network">${describeCatchUp(status.catch_up)}</a>`;
  const label = count > 0 ? translate("syncProgress", { count }) : translate(`sync_${state}`);
  return html`<a class="tag ${state}" href="#/network">${label}</a>`;
}
