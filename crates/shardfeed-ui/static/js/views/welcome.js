/** Screens outside the navigation: the first start, and a page without access to the node. */

import { ignoreNotFound, publishEntry, sendJson } from "../api.js";
import { Form, renderButton, renderField, renderHint } from "../components/controls.js";
import { getDeviceState, isChosenPeer } from "../components/screen.js";
import { InputError } from "../errors.js";
import { findTranslation, toggleLanguage, translate } from "../i18n.js";
import { getRoute, recordStartLink } from "../navigation.js";
import { isBrowserDevice, refreshStatus, status } from "../session.js";
import { html, renderPage } from "../ui.js";
import { fetchProfile } from "../users.js";
import { showJoinDialog } from "./devices.js";
import { fetchCardPreview, hasCardCode, renderCardPreview } from "./enrolment.js";
import { runMirrorStep } from "./mirrors.js";
import { renderAddressField } from "./network.js";
import { fetchRecoveryPhrase } from "./recovery.js";

const POLL_INTERVAL_MS = 200;
const CONNECTION_TIMEOUT_MS = 20_000;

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

/** Names the next step of a new user, which must survive the reload that switches the language. */
function getStepKey() {
  return `shardfeed.firstStartStep.${status.user_id}`;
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
    sessionStorage.setItem(getStepKey(), status.peers.some(isChosenPeer) ? "mirror" : "relay");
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

/**
 * Replaces the steps for the name, the relay and the mirrors, which the card sets.
 * @param {CardPreview} preview
 * @param {() => void} finish
 */
function renderCardStep(preview, finish) {
  /** @param {{name?: string}} content */
  const saveCard = async (content) => {
    if (await reloadIfStale()) return;
    await sendJson("PUT", "/v1/enrolment", { code: location.hash });
    if (content.name) await publishEntry({ purpose: "profile", content });
    recordStartLink();
    history.replaceState({ nextHash: "#/community" }, "", "#/recovery");
    finish();
  };
  return html`
    <${Form} submitLabel=${translate("enrol")} handleSubmit=${saveCard}>
      ${renderCardPreview(preview)}
      ${!preview.name && renderField(translate("yourName"), "name", { maxlength: 60 })}
      ${renderHint(translate("profileHint"))}
    <//>
    ${renderButton(translate("existingUser"), showJoinDialog)}`;
}

/**
 * Adds a peer in place of those of earlier attempts, and fails unless it connects. It stays added
 * after a failure, because the device may only be offline.
 * @param {object} body
 */
async function connectRelay(body) {
  for (const { address } of status.peers.filter((peer) => peer.source === "saved"))
    await sendJson("DELETE", `/v1/peers/${encodeURIComponent(address)}`).catch(ignoreNotFound);
  await sendJson("POST", "/v1/peers", body);
  const deadline = performance.now() + CONNECTION_TIMEOUT_MS;
  for (;;) {
    await refreshStatus();
    const peer = status.peers.find(isChosenPeer);
    if (peer?.connected) return;
    if (peer?.last_error_code || performance.now() > deadline) {
      const cause = findTranslation(`peerError_${peer?.last_error_code}`);
      throw new InputError("errorRelayConnection", {
        cause: cause ?? translate("peerError_unreachable"),
      });
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** @param {() => void} finish */
function renderRelayStep(finish) {
  const addRelay = (/** @type {object} */ body) => connectRelay(body).then(finish);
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
  if (await isNewUser()) {
    const preview =
      hasCardCode(location.hash) && (await fetchCardPreview(location.hash).catch(() => null));
    if (preview) return showStep((finish) => renderCardStep(preview, finish));
    await showStep(renderNameStep);
  }
  const step = sessionStorage.getItem(getStepKey());
  if (step === "relay" || (!status.peers.some(isChosenPeer) && getDeviceState() === "unlinked")) {
    await showStep(renderRelayStep);
    await refreshStatus();
  }
  if (!step) return;
  sessionStorage.setItem(getStepKey(), "mirror");
  if (status.peers.some(isChosenPeer)) {
    renderStandaloneScreen(renderHint(translate("relayConnecting")));
    await runMirrorStep(showStep);
  }
  sessionStorage.removeItem(getStepKey());
  history.replaceState(getRoute().id && { nextHash: location.hash }, "", "#/recovery");
}
