/** The user's own profile and the links to the remaining screens. */

import { downloadFile } from "../api.js";
import { renderButton } from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { saveBlob } from "../components/download.js";
import { Screen } from "../components/screen.js";
import { toggleLanguage, translate } from "../i18n.js";
import { isBrowserDevice, status } from "../session.js";
import { html } from "../ui.js";
import { ProfileCard } from "./profile.js";
import { showJoinCommunityDialog } from "./relays.js";

/** `start.js` applies it before the first paint. */
const TEXT_SIZE_KEY = "shardfeed.textSize";
/** Relative to the size in the browser's settings. */
const TEXT_SIZES = ["100%", "125%", "150%", "175%", "200%"];

/** @type {[string, import("../i18n.js").MessageKey, boolean][]} The last value is true if a relay has it. */
const LINKS = [
  ["#/alerts", "alerts", false],
  ["#/community", "community", false],
  ["#/devices", "devices", false],
  ["#/network", "network", false],
  ["#/storage", "storage", true],
  ["#/recovery", "recoveryPhrase", false],
  ["#/blocks", "blockedUsers", true],
];

async function saveExport() {
  const archive = await downloadFile(
    `/v1/export?utc_offset_minutes=${-new Date().getTimezoneOffset()}`,
    { mediaType: "application/zip" },
  );
  if (archive) saveBlob(archive, "shardfeed-export.zip");
}

/** @param {{currentTarget: HTMLSelectElement}} event */
function setTextSize({ currentTarget: { value } }) {
  localStorage.setItem(TEXT_SIZE_KEY, value);
  document.documentElement.style.fontSize = value;
}

function renderTextSizeField() {
  const currentSize = document.documentElement.style.fontSize || TEXT_SIZES[0];
  return html`
    <label class="card">${translate("textSize")}
      <select onChange=${setTextSize}>
        ${TEXT_SIZES.map((size) => html`<option selected=${size === currentSize}>${size}</option>`)}
      </select>
    </label>`;
}

export function SettingsView() {
  const links = LINKS.filter(([, , isForRelay]) => isForRelay || !status.is_relay);
  const exportCommand = {
    label: translate("exportData"),
    consequence: translate("exportHint"),
    action: saveExport,
  };
  return html`
    <${Screen} title=${translate("settings")}>
      <${ProfileCard} userId=${status.user_id} />
      ${renderTextSizeField()}
      ${links.map(([href, key]) => html`<a class="card" href=${href}>${translate(key)}</a>`)}
      ${!isBrowserDevice && html`<a class="card" href="#/tokens">${translate("apiTokens")}</a>`}
      ${status.is_relay && renderButton(translate("joinCommunityAsRelay"), showJoinCommunityDialog)}
      ${!status.is_relay && renderCommand(exportCommand)}
      ${renderButton(translate("otherLanguage"), toggleLanguage)}
    <//>`;
}
