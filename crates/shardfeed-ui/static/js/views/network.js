/** Peers, traffic and forked logs. It is a relay's home screen. */

import { fetchJson, fetchList, sendRequest } from "../api.js";
import { CodeField, showCodeDialog } from "../components/codes.js";
import {
  renderButton,
  renderHint,
  renderIconButton,
  renderNotice,
} from "../components/controls.js";
import { runCommand, showFormDialog } from "../components/dialog.js";
import { renderBody } from "../components/entry.js";
import { renderList, useList } from "../components/list.js";
import {
  findRefusal,
  getPeerState,
  getUpgradeKey,
  isChosenPeer,
  Screen,
} from "../components/screen.js";
import { renderUserLink } from "../components/user.js";
import { findTranslation, formatBytes, formatTimestamp, language, translate } from "../i18n.js";
import { isBrowserDevice, sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { addNames } from "../users.js";
import { adoptRelay, findReplaceableMirror } from "./mirror-repair.js";
import { DefaultMirrorCard } from "./mirrors.js";
import { isNearbyAddress, showPairingDialog } from "./pairing.js";
import { StorageCard } from "./storage.js";

async function fetchTraffic() {
  const metrics = await (await sendRequest("GET", "/metrics")).text();
  const readCounter = (/** @type {string} */ name) =>
    Number(new RegExp(`^shardfeed_${name}_total (\\d+)`, "m").exec(metrics)?.[1] ?? 0);
  return { sent: readCounter("sent_bytes"), received: readCounter("received_bytes") };
}

/**
 * @param {string} path
 * @param {string} field
 * @param {number} itemCount
 */
async function fetchForks(path, field, itemCount) {
  const page = await fetchList(path, field, {}, itemCount);
  return {
    ...page,
    items: await addNames(page.items.map((fork) => ({ ...fork, user_id: fork.author }))),
  };
}

/**
 * Lists what was written after the fork of one of the user's own logs, so that it can be copied.
 * @param {{logId: string}} props
 */
function BranchEntries({ logId }) {
  const entries = useList(`branches-${logId}`, (itemCount) =>
    fetchList(`/v1/forks/${logId}/entries`, "entries", {}, itemCount),
  );
  /** @param {Entry & {branch: number}} entry */
  const renderItem = (entry) => html`
    <article class="card stack">
      ${renderHint(translate("forkBranch", { number: entry.branch + 1, time: formatTimestamp(entry.timestamp) }))}
      ${renderBody({ ...entry, forked: false }, true)}
    </article>`;
  return renderList(entries, {
    getKey: (entry) => `${entry.branch}-${entry.entry_id}`,
    renderItem,
  });
}

export function renderAddressField() {
  return html`<${CodeField} label=${translate("peerAddress")} name="address" placeholder="KEY@host:port" />`;
}

function pauseSync() {
  return sendChange("POST", "/v1/network/suspend", {});
}

function resumeSync() {
  return sendChange("POST", "/v1/network/resume");
}

/** @param {string} address */
function formatPeerAddress(address) {
  return isNearbyAddress(address) ? translate("nearbyPhone") : address.replace(/^webrtc:/, "");
}

export function NetworkView() {
  const traffic = useQuery(fetchTraffic);
  const peers = useList("peers", async (count) => ({
    items: status.peers.slice(0, count),
    hasMore: status.peers.length > count,
  }));
  /** @type {MirrorOverview | undefined} */
  const overview = useQuery(async () => (status.is_relay ? undefined : fetchJson("/v1/mirrors")));
  const forks = useList("forks", (count) => fetchForks("/v1/forks", "forks", count));
  const unverifiedHeads = useList("unverified heads", (count) =>
    fetchForks("/v1/forks/unverified", "heads", count),
  );
  /** @type {[import("../i18n.js").MessageKey, string][]} */
  const statistics = [
    [
      "connectedPeers",
      status.peers.filter((peer) => peer.connected).length.toLocaleString(language),
    ],
    ["entryCount", status.entry_count.toLocaleString(language)],
    ["sentSinceStart", formatBytes(traffic?.sent ?? 0)],
    ["receivedSinceStart", formatBytes(traffic?.received ?? 0)],
    ["version", status.version],
  ];
  const { older_count, newer_count } = status.incompatible_hosts;
  const showPeerDialog = () =>
    showFormDialog(translate("addPeer"), translate("connect"), renderAddressField(), (body) =>
      sendChange("POST", "/v1/peers", body),
    );
  const showAddress = () =>
    showCodeDialog(translate("showAddress"), translate("addressHint"), status.peer_code ?? "");
  /** @param {{log_id: string, user_id: string, name: string | null, sequence: number}} fork */
  const renderFork = ({ log_id, user_id, name, sequence }) => html`
    <div class="card stack">
      ${renderUserLink(user_id, name)}${renderNotice(translate("forkDetail", { sequence }))}
      ${user_id === status.user_id && html`<${BranchEntries} logId=${log_id} />`}
    </div>`;
  /** @param {{user_id: string, name: string | null}} head */
  const renderUnverifiedHead = ({ user_id, name }) =>
    html`<div class="card stack">${renderUserLink(user_id, name)}${renderHint(translate("unverifiedHead"))}</div>`;
  return html`
    <${Screen} title=${translate(status.is_relay ? "relayStatus" : "network")} parentHash=${status.is_relay ? undefined : "#/settings"}>
      <dl class="card statistics">
        ${statistics.map(([key, value]) => html`<div><dt class="muted">${translate(key)}</dt><dd>${value}</dd></div>`)}
      </dl>
      ${older_count > 0 && renderNotice(translate("upgradeOlderHosts", { count: older_count }))}
      ${newer_count > 0 && renderNotice(translate("upgradeNewerHosts", { count: newer_count }))}
      ${status.is_relay && html`<${StorageCard} />`}
      <div class="row wrap">
        ${renderButton(translate("addPeer"), showPeerDialog, "primary")}
        ${isBrowserDevice && !status.is_sync_suspended && renderButton(translate("pairNearby"), showPairingDialog)}
        ${status.browser_app_url && renderButton(translate("browserApp"), () => showCodeDialog(translate("browserApp"), translate("browserAppHint"), status.peer_code ?? ""))}
        ${status.peer_address && renderButton(translate("showAddress"), showAddress)}
        ${status.is_sync_suspended ? renderButton(translate("resumeSync"), resumeSync) : !status.is_relay && renderButton(translate("pauseSync"), pauseSync)}
      </div>
      ${renderList(peers, { getKey: (peer) => peer.address, renderItem: (peer) => renderPeer(peer, overview), empty: translate("emptyPeers") })}
      ${!status.is_relay && html`<${DefaultMirrorCard} />`}
      ${renderList(forks, { getKey: (fork) => fork.log_id, renderItem: renderFork })}
      ${renderList(unverifiedHeads, { getKey: (head) => head.user_id, renderItem: renderUnverifiedHead })}
    <//>`;
}

/**
 * @param {Peer} peer
 * @param {MirrorOverview | undefined} overview
 */
function renderPeer(peer, overview) {
  const { address } = peer;
  const state = getPeerState(peer);
  const refusal = findRefusal(peer.refused_by_peer);
  const traffic = translate("traffic", {
    sent: formatBytes(peer.bytes_sent),
    received: formatBytes(peer.bytes_received),
  });
  const remove = {
    label: translate("remove"),
    consequence: translate("removePeerHint", { address: formatPeerAddress(address) }),
    action: () => sendChange("DELETE", `/v1/peers/${encodeURIComponent(address)}`),
  };
  const addRelay = () => sendChange("POST", "/v1/peers", { address: peer.suggested_relay });
  const mirror = findReplaceableMirror(overview, address);
  const acceptKey = () => adoptRelay(address, mirror);
  return html`
    <div class="card stack tight">
      <strong>${formatPeerAddress(address)}</strong>
      <div class="row">
        ${peer.is_relay && html`<span class="tag">${translate("relay")}</span>`}
        <span class="tag ${state}">${translate(`sync_${state}`)}</span>
        ${peer.version && html`<span class="muted">${peer.version}</span>`}
        <div class="grow" />
        ${isChosenPeer(peer) && renderIconButton("delete", remove.label, () => runCommand(remove))}
      </div>
      ${peer.must_upgrade ? renderNotice(translate(getUpgradeKey(peer.must_upgrade))) : renderHint((!peer.connected && findTranslation(`peerError_${peer.last_error_code}`)) || traffic)}
      ${peer.admission_refusal ? renderNotice(translate(`admission_${peer.admission_refusal}`)) : refusal && renderNotice(translate(`refusal_${refusal}`))}
      ${state === "partitioned" && renderNotice(translate("relayPartitioned", { count: peer.unreachable_relay_count }))}
      ${peer.suggested_relay && !peer.key_changed && renderNotice(translate("relaySuggestionHint"), renderButton(translate("addThisRelay"), addRelay))}
      ${peer.key_changed && renderNotice([translate("keyChanged"), mirror && [html`<br />`, translate("keyChangedMirror")]], renderButton(translate("acceptKey"), acceptKey))}
    </div>`;
}
