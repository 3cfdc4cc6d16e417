/** Start-up, routing and the refresh loop. */

import { ApiError, importToken, subscribeEvents } from "./api.js";
import { formatError, showToast } from "./components/controls.js";
import { readId } from "./content.js";
import { language } from "./i18n.js";
import { localChanges, refreshStatus, status } from "./session.js";
import { mountShell } from "./shell.js";
import { fetchProfile } from "./users.js";
import { createChatsView } from "./views/chats.js";
import { createConversationView } from "./views/conversation.js";
import { createDevicesView } from "./views/devices.js";
import { createMembersView } from "./views/members.js";
import { createNetworkView } from "./views/network.js";
import { createBlocksView, createPeopleView } from "./views/people.js";
import { createProfileView } from "./views/profile.js";
import { createRecoveryView, fetchRecoveryPhrase } from "./views/recovery.js";
import { createSearchView } from "./views/search.js";
import { createSettingsView } from "./views/settings.js";
import { createThreadView, createTimelineView } from "./views/timeline.js";
import { promptForName, showStandaloneScreen } from "./views/welcome.js";

/** The minimum pause between refreshes, which bounds the load that the page adds to a catch-up. */
const REFRESH_PAUSE_MS = 250;
/** Byte counters change without an event. */
const POLL_INTERVAL_MS = 10_000;

/** Views by `#/NAME`. */
const VIEWS = new Map([
  ["blocks", createBlocksView],
  ["chats", createChatsView],
  ["devices", createDevicesView],
  ["network", createNetworkView],
  ["people", createPeopleView],
  ["recovery", createRecoveryView],
  ["search", createSearchView],
  ["settings", createSettingsView],
]);

/** Views by `#/NAME/ID`. */
const VIEWS_WITH_ID = new Map([
  ["groups", createConversationView],
  ["members", createMembersView],
  ["posts", createThreadView],
  ["users", createProfileView],
]);

function createCurrentView() {
  const [, name, parameter] = location.hash.toLowerCase().split("/");
  const id = readId(parameter);
  const view = id ? VIEWS_WITH_ID.get(name)?.(id) : VIEWS.get(name)?.();
  return view ?? (status.is_relay ? createNetworkView() : createTimelineView());
}

/**
 * Returns a function that requests a run of `task`. Requests during a run or the pause after it
 * are merged into one further run.
 * @param {() => Promise<void>} task
 */
function throttleTask(task) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    while (isRequested) {
      isRequested = false;
      await task();
      await new Promise((resolve) => setTimeout(resolve, REFRESH_PAUSE_MS));
    }
    isRunning = false;
  };
}

function runApp() {
  const shell = mountShell();
  /** @type {View} */
  let view;

  async function refreshPage() {
    const refreshedView = view;
    try {
      await refreshStatus();
      shell.updateIndicator(true);
      await refreshedView.refresh();
      await shell.refreshBadge();
    } catch (error) {
      if (error instanceof ApiError && error.code === "unreachable") shell.updateIndicator(false);
      else if (refreshedView === view) showToast(formatError(error));
    }
  }

  function showCurrentView() {
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
    view = createCurrentView();
    shell.showView(view);
    refreshPage();
  }

  const requestRefresh = throttleTask(refreshPage);
  showCurrentView();
  window.addEventListener("hashchange", showCurrentView);
  document.addEventListener("visibilitychange", requestRefresh);
  localChanges.addEventListener("change", refreshPage);
  setInterval(() => document.hidden || requestRefresh(), POLL_INTERVAL_MS);
  subscribeEvents(requestRefresh);
}

async function startApp() {
  await importToken();
  await refreshStatus();
  const isFirstRun =
    !status.is_relay &&
    (await fetchRecoveryPhrase()) !== null &&
    !(await fetchProfile(status.user_id)).name;
  if (isFirstRun) {
    await promptForName();
    history.replaceState(null, "", "#/recovery");
  }
  runApp();
}

document.documentElement.lang = language;
window.addEventListener(
  "hashchange",
  () => location.hash.startsWith("#token=") && location.reload(),
);
startApp().catch((error) => showStandaloneScreen(formatError(error)));
