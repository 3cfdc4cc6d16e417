/** Start-up, routing and the navigation bar. */

import { setAppBadge, startAlerts } from "./alerts.js";
import { fetchJson, fetchList, importToken } from "./api.js";
import { renderIcon } from "./components/icons.js";
import { UrgentNoticeCover } from "./components/official-post.js";
import { getDeviceState } from "./components/screen.js";
import { setDefaultDeviceName } from "./device-name.js";
import { resumeSubmissions } from "./drafts.js";
import { formatError } from "./errors.js";
import { language, translate } from "./i18n.js";
import {
  getRoute,
  getViewKey,
  markHistoryEntry,
  recordStartLink,
  skipOpenedStartLink,
} from "./navigation.js";
import { startPrefetch } from "./prefetch.js";
import { renewPush } from "./push.js";
import {
  refreshStatus,
  setAccountChangeHandler,
  startRefreshing,
  status,
  useQuery,
} from "./session.js";
import { html, renderPage, useEffect } from "./ui.js";
import { AlertsView } from "./views/alerts.js";
import { CardsView } from "./views/cards.js";
import { ChannelsView } from "./views/channels.js";
import { ArchiveView, ChatsView, countBadgeItems } from "./views/chats.js";
import { CommunityView } from "./views/community.js";
import { ConversationView } from "./views/conversation.js";
import { DevicesView, handleAccountChange } from "./views/devices.js";
import { EnrolView } from "./views/enrolment.js";
import { GalleryView } from "./views/gallery.js";
import { HostedGroupsView } from "./views/hosted-groups.js";
import { MembersView } from "./views/members.js";
import { NetworkView } from "./views/network.js";
import { NotificationsView } from "./views/notifications.js";
import { BlocksView, FollowsView, PeopleView } from "./views/people.js";
import { ProfileView } from "./views/profile.js";
import { RecoveryView } from "./views/recovery.js";
import { RelaysView } from "./views/relays.js";
import { ReportsView } from "./views/reports.js";
import { SearchView } from "./views/search.js";
import { SettingsView } from "./views/settings.js";
import { StorageView } from "./views/storage.js";
import { ThreadView, TimelineView } from "./views/timeline.js";
import { TokensView } from "./views/tokens.js";
import { renderStandaloneScreen, runFirstStart } from "./views/welcome.js";

const MAX_BADGE_COUNT = 99;
/** The `keyCode` of a key that an input method has processed. */
const IME_KEY_CODE = 229;

/** The view of each `#/NAME` or `#/NAME/ID`, and the tab that it belongs to. */
const ROUTES = new Map(
  Object.entries({
    alerts: [AlertsView, "settings"],
    archive: [ArchiveView, "chats"],
    blocks: [BlocksView, "settings"],
    cards: [CardsView, "settings"],
    channels: [ChannelsView, "chats"],
    chats: [() => html`<${status.is_relay ? HostedGroupsView : ChatsView} />`, "chats"],
    community: [CommunityView, "settings"],
    devices: [DevicesView, "settings"],
    enrol: [EnrolView, "settings"],
    follows: [FollowsView, "people"],
    "gallery/ID": [GalleryView, "chats"],
    "groups/ID": [ConversationView, "chats"],
    "members/ID": [MembersView, "chats"],
    network: [NetworkView, "settings"],
    notifications: [NotificationsView, "notifications"],
    people: [PeopleView, "people"],
    "posts/ID": [ThreadView, "timeline"],
    recovery: [RecoveryView, "settings"],
    relays: [RelaysView, "settings"],
    "reports/ID": [ReportsView, "chats"],
    search: [SearchView, "timeline"],
    "search/ID": [SearchView, "chats"],
    settings: [SettingsView, "settings"],
    storage: [StorageView, "settings"],
    tokens: [TokensView, "settings"],
    "users/ID": [ProfileView, "people"],
  }),
);

function App() {
  const { name, id, secondId } = getRoute();
  const home = status.is_relay ? [NetworkView, "network"] : [TimelineView, "timeline"];
  const [View, tab] = ROUTES.get(id ? `${name}/ID` : name) ?? home;
  const canBeNamed = getDeviceState() === "live" && !status.is_relay;
  useEffect(() => {
    // After a failure, such as on a full disk, the next start tries again.
    if (canBeNamed) setDefaultDeviceName().catch(console.warn);
  }, [canBeNamed]);
  return html`
    <div class="shell">
      <${View} key=${getViewKey()} id=${id} secondId=${secondId} />
      <${Navigation} currentTab=${tab} />
      ${!status.is_relay && html`<${UrgentNoticeCover} />`}
    </div>`;
}

/** @returns {Promise<Record<string, number>>} */
async function countUnread() {
  if (status.is_relay) {
    // A list of its tens of thousands of groups would occupy the relay at every refresh.
    const { totals } = await fetchJson("/v1/mirrors/hosted", { limit: 1 });
    return { chats: totals.invited_count };
  }
  const [chats, notifications] = await Promise.all([
    fetchList("/v1/chats", "chats"),
    fetchList("/v1/notifications", "notifications", {}, 20),
  ]);
  return {
    chats: countBadgeItems(chats.items),
    notifications: notifications.items.filter((item) => item.is_unread).length,
  };
}

/** @param {number} count */
function formatBadge(count, maxCount = MAX_BADGE_COUNT) {
  return count > maxCount ? `${maxCount}+` : String(count);
}

/** @param {{currentTab: string}} props */
function Navigation({ currentTab }) {
  const counts = useQuery(countUnread) ?? {};
  const chatCount = counts.chats ?? 0;
  useEffect(() => {
    document.title = chatCount > 0 ? `(${formatBadge(chatCount)}) Shardfeed` : "Shardfeed";
    setAppBadge(chatCount);
  }, [chatCount]);
  /** @type {("timeline" | "network" | "chats" | "notifications" | "people" | "settings")[]} */
  const tabs = status.is_relay
    ? ["network", "chats", "settings"]
    : ["timeline", "chats", "notifications", "people", "settings"];
  const links = tabs.map(
    (tab, index) => html`
      <a class="tab" href=${index === 0 ? "#/" : `#/${tab}`} aria-current=${tab === currentTab ? "page" : undefined}>
        ${renderIcon(tab)}${translate(status.is_relay && tab === "chats" ? "mirroredGroups" : tab)}
        ${counts[tab] > 0 && html`<span class="badge">${formatBadge(counts[tab], tab === "chats" ? MAX_BADGE_COUNT : 19)}</span>`}
      </a>`,
  );
  return html`<nav>${links}</nav>`;
}

async function startApp() {
  await importToken();
  skipOpenedStartLink();
  startPrefetch();
  setAccountChangeHandler(handleAccountChange);
  await refreshStatus();
  await runFirstStart();
  await resumeSubmissions();
  const renderApp = () => {
    recordStartLink();
    renderPage(html`<${App} />`);
  };
  markHistoryEntry("");
  renderApp();
  startRefreshing(renderApp);
  startAlerts();
  renewPush().catch(console.info);
  window.addEventListener("hashchange", ({ oldURL }) => {
    for (const dialog of document.querySelectorAll("dialog"))
      if (!dialog.classList.contains("urgent")) dialog.close();
    markHistoryEntry(new URL(oldURL).hash || "#/");
    renderApp();
  });
}

/**
 * Keeps the Enter that confirms a word of an input method from submitting any field. Safari ends
 * the composition before this event, which then differs from a plain Enter only in `keyCode`.
 * @param {KeyboardEvent} event
 */
function ignoreCompositionEnter(event) {
  if (event.key !== "Enter" || !(event.isComposing || event.keyCode === IME_KEY_CODE)) return;
  event.stopPropagation();
  if (!event.isComposing) event.preventDefault();
}

document.documentElement.lang = language;
document.addEventListener("keydown", ignoreCompositionEnter, { capture: true });
window.addEventListener(
  "hashchange",
  () => location.hash.startsWith("#token=") && location.reload(),
);
startApp().catch((error) => renderStandaloneScreen(html`<p>${formatError(error)}</p>`));
