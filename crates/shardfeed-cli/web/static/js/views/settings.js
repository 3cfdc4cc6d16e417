/** The user's own profile and the links to the remaining screens. */

import { createButton } from "../components/controls.js";
import { createElement } from "../dom.js";
import { toggleLanguage, translate } from "../i18n.js";
import { status } from "../session.js";
import { createProfileHeader } from "./profile.js";

/** @type {[string, import("../i18n.js").MessageKey][]} */
const LINKS = [
  ["#/devices", "devices"],
  ["#/network", "network"],
  ["#/recovery", "recoveryPhrase"],
  ["#/blocks", "blockedUsers"],
];

/** @returns {View} */
export function createSettingsView() {
  const { element, refresh } = createProfileHeader(status.user_id);
  const links = LINKS.map(([href, key]) =>
    createElement("a", { class: "card", href }, translate(key)),
  );
  return {
    title: translate("settings"),
    children: [element, ...links, createButton(translate("otherLanguage"), toggleLanguage)],
    refresh,
  };
}
