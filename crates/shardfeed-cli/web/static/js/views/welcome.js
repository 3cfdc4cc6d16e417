/** Screens outside the navigation shell: the first run, and a page without access to the node. */

import { createButton, createField, createForm } from "../components/controls.js";
import { createJoinButton } from "../components/join.js";
import { createElement, createHint, setChildren } from "../dom.js";
import { toggleLanguage, translate } from "../i18n.js";
import { sendChange } from "../session.js";

/**
 * @param {string} text
 * @param {import("../dom.js").Child[]} children
 */
export function showStandaloneScreen(text, ...children) {
  const main = createElement(
    "main",
    { class: "standalone stack" },
    createElement("img", { src: "/app/icon.svg", alt: "", width: "56" }),
    createElement("h1", {}, "Shardfeed"),
    createElement("p", {}, text),
    ...children,
    createButton(translate("otherLanguage"), toggleLanguage, "borderless"),
  );
  setChildren(document.body, main);
}

/** Asks for the user's name, and resolves once the profile is saved. */
export function promptForName() {
  return new Promise((resolve) => {
    const field = createField(translate("yourName"), { maxlength: "60" });
    const { form, submitButton } = createForm(translate("continue"), async () => {
      resolve(
        await sendChange("POST", "/v1/entries", {
          purpose: "profile",
          content: { name: field.input.value.trim() },
        }),
      );
    });
    form.append(field.element, createHint(translate("profileHint")), submitButton);
    showStandaloneScreen(translate("welcome"), form, createJoinButton());
  });
}
