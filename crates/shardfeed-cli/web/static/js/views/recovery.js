/** Showing the recovery phrase and confirming its backup. */

import { fetchJson, ignoreNotFound } from "../api.js";
import { createButton, createField } from "../components/controls.js";
import { showFormDialog } from "../components/dialog.js";
import { createContainer, createElement, createRenderer } from "../dom.js";
import { translate } from "../i18n.js";
import { sendChange } from "../session.js";

/** @returns {Promise<string | null>} `null` once the backup is confirmed, and on a linked device. */
export async function fetchRecoveryPhrase() {
  return (await fetchJson("/v1/recovery-phrase").catch(ignoreNotFound))?.phrase ?? null;
}

/** @returns {View} */
export function createRecoveryView() {
  const body = createContainer("stack");
  const renderPhrase = createRenderer(body, (/** @type {string | null} */ phrase) => {
    if (phrase === null) return [createContainer("empty", translate("phraseErased"))];
    const words = phrase.split(" ");
    return [
      createElement("p", {}, translate("phraseHint")),
      createElement(
        "ol",
        { class: "card phrase", lang: "en", translate: "no" },
        ...words.map((word) => createElement("li", {}, word)),
      ),
      createButton(translate("phraseWritten"), () => showConfirmationDialog(words), "primary"),
      createElement("a", { class: "button", href: "#/" }, translate("later")),
    ];
  });
  return {
    title: translate("recoveryPhrase"),
    parentHash: "#/settings",
    children: [body],
    refresh: () => fetchRecoveryPhrase().then(renderPhrase),
  };
}

/**
 * Erasing the phrase cannot be undone, so the user first types one of its words.
 * @param {string[]} words
 */
function showConfirmationDialog(words) {
  const index = Math.floor(Math.random() * words.length);
  const field = createField(translate("phraseWord", { number: index + 1 }), {
    autocapitalize: "none",
    spellcheck: "false",
  });
  const children = [createElement("p", {}, translate("phraseConfirmHint")), field.element];
  showFormDialog(translate("recoveryPhrase"), translate("confirm"), children, async () => {
    if (field.input.value.normalize("NFKC").trim().toLowerCase() !== words[index]) {
      throw new Error(translate("errorWrongWord", { number: index + 1 }));
    }
    await sendChange("DELETE", "/v1/recovery-phrase");
    location.hash = "#/";
  });
}
