/** Screens outside the navigation: the first start, and a page without access to the node. */

import { publishEntry, sendJson } from "../api.js";
import { Form, renderButton, renderField, renderHint } from "../components/controls.js";
import { getDeviceState, isChosenPeer } from "../components/screen.js";
import { toggleLanguage, translate } from "../i18n.js";
import { isBrowserDevice, refreshStatus, status } from "../session.js";
import { html, renderPage } from "../ui.js";
import { fetchProfile } from "../users.js";
import { showJoinDialog } from "./devices.js";
import { runMirrorStep } from "./mirrors.js";
import { renderAddressField } from "./network.js";
import { fetchRecoveryPhrase } from "./recovery.js";

/** @param {Child} content */
export function renderStandaloneScreen(content) {
  const screen = html`
    <main class="standalone stack">
      <img src="/app/icon.svg" alt="" width="56" />
      <h1>Shardfeed</h1>
      ${content}
      ${renderButton(translate("otherLanguage"), toggleLanguage, "borderless")}
    </main>`;
  renderPage(null);
  renderPage(screen);
}

/**
 * Shows one step, and resolves when it calls `finish`.
 * @param {(finish: () => void) => Child} renderStep
 * @returns {Promise<void>}
 */
function showStep(renderStep) {
  return new Promise((resolve) => renderStandaloneScreen(renderStep(() => resolve())));
}

async function isNewUser() {
  return (
    !status.is_relay &&
    (await fetchRecoveryPhrase()) !== null &&
    !(await fetchProfile(status.user_id)).name
  );
}

/** Reloads the page if another tab has named, linked or recovered the account, and returns whether it does. */
async function reloadIfStale() {
  await refreshStatus();
  const isStale = !(await isNewUser());
  if (isStale) location.reload();
  return isStale;
}

/** @param {() => void} finish */
function renderNameStep(finish) {
  /** @param {object} content */
  const saveName = async (content) => {
    if (await reloadIfStale()) return;
    await publishEntry({ purpose: "profile", content });
    finish();
  };
  return html`
    <p>${translate(isBrowserDevice ? "welcomeBrowser" : "welcome")}</p>
    <${Form} submitLabel=${translate("continue")} handleSubmit=${saveName}>
      ${renderField(translate("yourName"), "name", { maxlength: 60 })}${renderHint(translate("profileHint"))}
    <//>
    ${renderButton(translate("existingUser"), showJoinDialog)}`;
}

/** @param {() => void} finish */
function renderRelayStep(finish) {
  const addRelay = (/** @type {object} */ body) => sendJson("POST", "/v1/peers", body).then(finish);
  return html`
    <h2>${translate("relayStepTitle")}</h2>
    <${Form} submitLabel=${translate("connect")} handleSubmit=${addRelay} buttons=${renderButton(translate("later"), finish)}>
      <p>${translate(status.is_linked ? "relayStepHint" : "relayStepJoinHint")}</p>
      ${renderAddressField()}
    <//>`;
}

/**
 * Asks a new user for a name, a relay and mirrors, and then opens the recovery phrase. A device that is being
 * linked or recovered is asked only for the relay.
 */
export async function runFirstStart() {
  const isNew = await isNewUser();
  if (isNew) await showStep(renderNameStep);
  if (!status.peers.some(isChosenPeer) && (isNew || getDeviceState() === "unlinked")) {
    await showStep(renderRelayStep);
    await refreshStatus();
  }
  if (isNew && status.peers.some(isChosenPeer)) {
    renderStandaloneScreen(renderHint(translate("relayConnecting")));
    await runMirrorStep(showStep);
  }
  if (isNew) history.replaceState(null, "", "#/recovery");
}
