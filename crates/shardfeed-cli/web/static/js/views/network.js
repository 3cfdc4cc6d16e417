/** The status page: storage, peers and forked logs. It is a relay's home screen. */

import { fetchList } from "../api.js";
import { createCodeDisplay, createCodeField } from "../components/codes.js";
import { createButton, createIconButton } from "../components/controls.js";
import { showDialog, showFormDialog } from "../components/dialog.js";
import { createList } from "../components/list.js";
import { createUserLink } from "../components/user.js";
import { createContainer, createElement, createHint, createRenderer } from "../dom.js";
import { formatBytes, language, translate } from "../i18n.js";
import { sendChange, status } from "../session.js";
import { addProfiles } from "../users.js";

/** @returns {View} */
export function createNetworkView() {
  const statistics = createElement("dl", { class: "card statistics" });
  const renderStatistics = createRenderer(statistics, (/** @type {string[][]} */ rows) =>
    rows.map(([label, value]) =>
      createContainer(
        "",
        createElement("dt", { class: "muted" }, label),
        createElement("dd", {}, value),
      ),
    ),
  );
  const peers = createList({
    fetchItems: listPeers,
    renderItem: createPeerCard,
    emptyText: translate("emptyPeers"),
  });
  const forks = createList({ fetchItems: fetchForks, renderItem: createForkCard });
  const showAddress = () =>
    showDialog(
      translate("showAddress"),
      createHint(translate("addressHint")),
      createCodeDisplay(status.peer_address),
    );
  const actions = createContainer(
    "row wrap",
    createButton(translate("addPeer"), showPeerDialog, "primary"),
    createButton(translate("showAddress"), showAddress),
  );
  return {
    title: translate(status.is_relay ? "relayStatus" : "network"),
    parentHash: status.is_relay ? undefined : "#/settings",
    children: [statistics, actions, peers.element, forks.element],
    refresh() {
      renderStatistics([
        [
          translate("connectedPeers"),
          status.peers.filter((peer) => peer.connected).length.toLocaleString(language),
        ],
        [translate("entryCount"), status.entry_count.toLocaleString(language)],
        [translate("logCount"), status.log_count.toLocaleString(language)],
        [translate("diskUsage"), formatBytes(status.store_bytes)],
      ]);
      return Promise.all([peers.refresh(), forks.refresh()]);
    },
  };
}

/** @param {number} itemCount */
async function listPeers(itemCount) {
  const { peers } = status;
  return { items: peers.slice(0, itemCount), hasMore: peers.length > itemCount };
}

/** @param {Peer} peer */
function createPeerCard(peer) {
  const state = !peer.connected ? "unreachable" : peer.synced ? "synced" : "syncing";
  const traffic = translate("traffic", {
    sent: formatBytes(peer.bytes_sent),
    received: formatBytes(peer.bytes_received),
  });
  const removePeer = () => sendChange("DELETE", `/v1/peers/${encodeURIComponent(peer.address)}`);
  return createContainer(
    "card row",
    createContainer(
      "grow",
      createContainer(
        "row wrap",
        createElement("strong", {}, peer.address),
        peer.is_relay && createContainer("tag", translate("relay")),
      ),
      createHint((!peer.connected && peer.last_error) || traffic),
    ),
    createContainer(`tag ${state}`, translate(`sync_${state}`)),
    peer.source === "saved" && createIconButton("delete", translate("remove"), removePeer),
  );
}

function showPeerDialog() {
  const { input, element } = createCodeField(translate("peerAddress"), {
    placeholder: "KEY@host:port",
  });
  showFormDialog(translate("addPeer"), translate("connect"), [element], () =>
    sendChange("POST", "/v1/peers", { address: input.value.normalize("NFKC").trim() }),
  );
}

/** @param {number} itemCount */
async function fetchForks(itemCount) {
  const page = await fetchList("/v1/forks", "forks", {}, itemCount);
  return addProfiles({
    ...page,
    items: page.items.map((fork) => ({ ...fork, user_id: fork.author })),
  });
}

/** @param {{user_id: string, name: string, sequence: number}} fork */
function createForkCard({ user_id, name, sequence }) {
  return createContainer(
    "card stack",
    createUserLink(user_id, name),
    createElement("p", { class: "notice" }, translate("forkDetail", { sequence })),
  );
}
