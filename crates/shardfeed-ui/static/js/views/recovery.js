/** Showing the recovery phrase and confirming its backup. */

import { fetchJson, ignoreNotFound } from "../api.js";
import { Form, renderButton, renderField, renderLink } from "../components/controls.js";
import { Screen } from "../components/screen.js";
import { InputError } from "../errors.js";
import { language, translate } from "../i18n.js";
import { prepareNavigation } from "../navigation.js";
import { sendChange, useQuery } from "../session.js";
import { html, useState } from "../ui.js";

/** How many words the user types back. */
const CHECKED_WORD_COUNT = 3;

/** @returns {Promise<string | null>} `null` once the backup is confirmed, and on a linked device. */
export async function fetchRecoveryPhrase() {
  const parameters = { chinese: language === "zh-CN" };
  return (await fetchJson("/v1/recovery-phrase", parameters).catch(ignoreNotFound))?.phrase ?? null;
}

export function RecoveryView() {
  const phrase = useQuery(fetchRecoveryPhrase);
  /** The indexes of the words to type. The phrase is not on the screen meanwhile. */
  const [indexes, setIndexes] = useState(/** @type {number[]} */ ([]));
  /** The link with which a new user opened the app, if any. */
  const nextHash = history.state?.nextHash ?? "#/";
  const words = phrase?.split(" ") ?? [];
  const startCheck = () => {
    const length = words.length / CHECKED_WORD_COUNT;
    setIndexes(
      Array.from({ length: CHECKED_WORD_COUNT }, (_, part) =>
        Math.floor((part + Math.random()) * length),
      ),
    );
  };
  /** @param {Record<string, string>} values */
  async function erasePhrase(values) {
    const wrongIndex = indexes.find(
      (index) =>
        values[index].normalize("NFKC").replace(/\P{L}/gu, "").toLowerCase() !== words[index],
    );
    if (wrongIndex !== undefined)
      throw new InputError("errorWrongWord", { number: wrongIndex + 1 });
    const openScreen = prepareNavigation();
    await sendChange("DELETE", "/v1/recovery-phrase");
    openScreen(nextHash);
  }
  const check = html`
    <${Form} submitLabel=${translate("confirm")} handleSubmit=${erasePhrase} buttons=${renderButton(translate("showPhrase"), () => setIndexes([]))}>
      <p>${translate("phraseConfirmHint")}</p>
      ${indexes.map((index) => renderField(translate("phraseWord", { number: index + 1 }), String(index), { autocapitalize: "none", spellcheck: false }))}
    <//>`;
  const display = html`
    <p>${translate("phraseHint")}</p>
    <ol class="card phrase" translate=${false}>${words.map((word) => html`<li>${word}</li>`)}</ol>
    ${renderButton(translate("phraseWritten"), startCheck, "primary")}
    ${renderLink(translate("later"), nextHash)}`;
  return html`
    <${Screen} title=${translate("recoveryPhrase")} parentHash="#/settings">
      ${phrase === null && html`<p class="empty">${translate("phraseErased")}</p>`}
      ${phrase && (indexes.length > 0 ? check : display)}
    <//>`;
}
