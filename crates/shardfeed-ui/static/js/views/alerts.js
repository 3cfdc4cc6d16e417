/** How this device alerts its user. */

import { getNotificationPermission } from "../alerts.js";
import { fetchJson } from "../api.js";
import { renderButton, renderCheckbox, renderHint, renderNotice } from "../components/controls.js";
import { Screen } from "../components/screen.js";
import { reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { disablePush, enablePush, isPushSupported } from "../push.js";
import { isBrowserDevice, refreshQueries, sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";

const OFFER_DISMISSED_KEY = "shardfeed.isAlertOfferDismissed";

async function requestPermission() {
  await Notification.requestPermission();
  await refreshQueries();
}

/** Offers notifications until the user has answered. A browser asks only after a tap. */
export function renderAlertOffer() {
  if (getNotificationPermission() !== "default" || localStorage.getItem(OFFER_DISMISSED_KEY))
    return null;
  const dismissOffer = () => {
    localStorage.setItem(OFFER_DISMISSED_KEY, "true");
    return refreshQueries();
  };
  return html`
    <div class="row wrap actions">
      ${renderButton(translate("alertOfferDismiss"), dismissOffer, "borderless")}
      ${renderButton(translate("alertAllow"), requestPermission)}
    </div>`;
}

function renderPermission() {
  const permission = getNotificationPermission();
  if (permission === "default")
    return renderButton(translate("alertAllow"), requestPermission, "primary");
  return permission === "granted"
    ? renderHint(translate("alertPermission_granted"))
    : renderNotice(
        translate(
          permission === "denied" ? "alertPermission_denied" : "alertPermission_unsupported",
        ),
      );
}

function SettingsCard() {
  /** @type {{hides_previews: boolean, is_silent: boolean} | undefined} */
  const settings = useQuery(() => fetchJson("/v1/alerts/settings"));
  if (!settings) return null;
  /**
   * @param {string} label
   * @param {keyof typeof settings} key
   */
  const renderSetting = (label, key) =>
    renderCheckbox(label, {
      checked: settings[key],
      onChange: (/** @type {{currentTarget: HTMLInputElement}} */ { currentTarget }) => {
        settings[key] = currentTarget.checked;
        sendChange("PUT", "/v1/alerts/settings", settings).catch(reportError);
      },
    });
  return html`
    <section class="card stack">
      ${renderPermission()}
      ${renderSetting(translate("alertHidePreviews"), "hides_previews")}
      ${renderSetting(translate("alertSilent"), "is_silent")}
    </section>`;
}

function PushCard() {
  /** @type {{endpoint: string | null, chat_count: number, covered_chat_count: number} | undefined} */
  const push = useQuery(() => fetchJson("/v1/alerts/push"));
  if (!push) return null;
  const enableWithPermission = async () => {
    await requestPermission();
    if (getNotificationPermission() === "granted") await enablePush();
  };
  const coverage = { count: push.covered_chat_count, total: push.chat_count };
  const controls = push.endpoint
    ? [
        html`<p>${translate("pushCoverage", coverage)}</p>`,
        renderButton(translate("pushDisable"), disablePush),
      ]
    : renderButton(translate("pushEnable"), enableWithPermission);
  return html`
    <section class="card stack">
      <h2>${translate("pushTitle")}</h2>
      ${renderHint(translate("pushHint"))}
      ${isPushSupported ? controls : renderNotice(translate("pushUnsupported"))}
    </section>`;
}

export function AlertsView() {
  return html`
    <${Screen} title=${translate("alerts")} parentHash="#/settings">
      <${SettingsCard} />
      ${isBrowserDevice && html`<${PushCard} />`}
    <//>`;
}
