/** The frame around every view: title, sync indicator and navigation. */

import { createIcon } from "./components/icons.js";
import { createContainer, createElement, setChildren } from "./dom.js";
import { fetchConversations } from "./groups.js";
import { translate } from "./i18n.js";
import { status } from "./session.js";

/** Replaces the page with the shell and returns the functions that update it. */
export function mountShell() {
  /** @type {("timeline" | "network" | "chats" | "search" | "people" | "settings")[]} */
  const tabNames = status.is_relay
    ? ["network", "chats", "settings"]
    : ["timeline", "chats", "search", "people", "settings"];
  const badge = createElement("span", { class: "badge" });
  const tabs = tabNames.map((name, index) =>
    createElement(
      "a",
      { class: "tab", href: index === 0 ? "#/" : `#/${name}` },
      createIcon(name),
      translate(name),
      name === "chats" && badge,
    ),
  );
  const indicator = createSyncIndicator();
  const header = createElement("header", { class: "row" });
  const main = createElement("main", { class: "stack" });
  const footer = createElement("footer");
  setChildren(
    document.body,
    createContainer("shell", header, main, footer, createElement("nav", {}, ...tabs)),
  );

  /** @param {View} view */
  function showView({ title, parentHash, children, footer: footerChild }) {
    const backLink = createElement(
      "a",
      { class: "button borderless back", href: parentHash, "aria-label": translate("back") },
      createIcon("back"),
    );
    setChildren(
      header,
      parentHash && backLink,
      createElement("h1", { class: "grow" }, title),
      indicator.element,
    );
    setChildren(main, ...children);
    setChildren(footer, footerChild);
    main.scrollTo(0, 0);
    for (const tab of tabs) {
      tab.setAttribute(
        "aria-current",
        tab.hash === (parentHash ?? (location.hash || "#/")) ? "page" : "false",
      );
    }
  }

  async function refreshBadge() {
    const count = (await fetchConversations()).reduce(
      (sum, group) => sum + group.unreadCount + Number(group.state === "invited"),
      0,
    );
    badge.textContent = count > 99 ? "99+" : String(count || "");
    document.title = count > 0 ? `(${badge.textContent}) Shardfeed` : "Shardfeed";
  }

  return { showView, refreshBadge, updateIndicator: indicator.update };
}

/** Peers do not announce the size of a backlog, so progress is the number of entries received. */
function createSyncIndicator() {
  const element = createElement("a", { class: "tag", href: "#/network" });
  let entryCountBeforeSync = status.entry_count;

  /** @param {boolean} isNodeReachable */
  function update(isNodeReachable) {
    const peers = status.peers.filter((peer) => peer.connected);
    const syncState =
      peers.length === 0 ? "offline" : peers.every((peer) => peer.synced) ? "synced" : "syncing";
    if (syncState !== "syncing") entryCountBeforeSync = status.entry_count;
    const count = status.entry_count - entryCountBeforeSync;
    const label = count > 0 ? translate("syncProgress", { count }) : translate(`sync_${syncState}`);
    element.className = `tag ${isNodeReachable ? syncState : "unreachable"}`;
    element.textContent = isNodeReachable ? label : translate("nodeStopped");
  }

  return { element, update };
}
