/** Screens outside the navigation: the first start, and a page without access to the node. */

import { sendJson } from "../api.js";
import { Form, renderButton, renderField, renderHint } from "../components/controls.js";
import { toggleLanguage, translate } from "../i18n.js";
import { refreshStatus, status } from "../session.js";
import { html, render } from "../ui.js";
import { fetchProfile } from "../users.js";
import { showJoinDialog } from "./devices.js";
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
  render(null, document.body);
  render(screen, document.body);
}

/**
 * Shows one step, and resolves when it calls `finish`.
 * @param {(finish: () => void) => Child} renderStep
 * @returns {Promise<void>}
 */
function showStep(renderStep) {
  return new Promise((resolve) => renderStandaloneScreen(renderStep(() => resolve())));
}

/** @param {() => void} finish */
function renderNameStep(finish) {
  const saveName = (/** @type {object} */ content) =>
    sendJson("POST", "/v1/entries", { purpose: "profile", content }).then(finish);
  return html`
    <p>${translate("welcome")}</p>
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
      <p>${translate("relayStepHint")}</p>
      ${renderAddressField()}
    <//>`;
}

/** Asks a new user for a name and a relay, and then opens the recovery phrase. */
export async function runFirstStart() {
  const isNewUser =
    !status.is_relay &&
    (await fetchRecoveryPhrase()) !== null &&
    !(await fetchProfile(status.user_id)).name;
  if (!isNewUser) return;
  await showStep(renderNameStep);
  if (!status.peers.some((peer) => peer.source === "saved" || peer.source === "configured"))
    await showStep(renderRelayStep);
  await refreshStatus();
  history.replaceState(null, "", "#/recovery");
}
