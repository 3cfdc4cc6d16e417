/** The office's register: importing it, printing cards, and deciding on their uses. */

import { ApiError, appendQuery, downloadFile, fetchList, sendRequest } from "../api.js";
import {
  Form,
  renderButton,
  renderField,
  renderHint,
  renderIconButton,
} from "../components/controls.js";
import { renderCommand, showDialog, showFormDialog, showMenu } from "../components/dialog.js";
import { saveBlob } from "../components/download.js";
import { Screen } from "../components/screen.js";
import { renderUserId } from "../components/user.js";
import { InputError, showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { isBrowserDevice, refreshQueries, sendChange, useQuery } from "../session.js";
import { html, useState } from "../ui.js";
import { fetchCommunity, findVillageName } from "./enrolment.js";

const PATH = "/v1/community";
/** The others are found by a search. */
const SHOWN_CARD_COUNT = 50;
const MAX_POSTER_USES = 1000;
const MAX_SHEET_CARDS = 10_000;

/** @param {import("../api.js").Parameters} filter */
export async function saveSheet(filter) {
  const { items } = await fetchList(`${PATH}/cards`, "cards", filter, 1);
  if (items.length === 0) throw new InputError("errorNoCards");
  const path = appendQuery(`${PATH}/sheet`, filter);
  const sheet = await downloadFile(path, { mediaType: "application/octet-stream" });
  if (sheet) saveBlob(sheet, `cards-${items[0].card_id}.html`);
  showToast(translate("sheetSaved"));
}

/** @param {number} village_id */
export function showPosterDialog(village_id) {
  const attributes = { type: "number", min: 1, max: MAX_POSTER_USES, defaultValue: 100 };
  const body = [
    html`<p>${translate("newPosterHint")}</p>`,
    renderField(translate("posterLimit"), "use_limit", attributes),
  ];
  showFormDialog(translate("newPoster"), translate("printCard"), body, async ({ use_limit }) => {
    const poster = { village_id, use_limit: Number(use_limit) };
    const { card_id } = await sendChange("POST", `${PATH}/posters`, poster);
    await saveSheet({ village_id, q: card_id });
  });
}

/**
 * The node in a browser leaves out the tables of GBK, which the browser has.
 * @param {File} file
 */
async function decodeRegister(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  const encoding = { 255: "utf-16le", 254: "utf-16be" }[bytes[0]] ?? "utf-8";
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    return new TextDecoder("gb18030").decode(bytes);
  }
}

/** @param {File} file */
async function importRegister(file) {
  const body = isBrowserDevice ? await decodeRegister(file) : file;
  const response = await sendRequest("POST", `${PATH}/register`, body).catch((error) => {
    const line = error instanceof ApiError && /\bline (\d+)/.exec(error.message)?.[1];
    throw line ? new InputError("errorRegisterLine", { line }) : error;
  });
  const { batch_id, issued_count, existing_count } = await response.json();
  await refreshQueries();
  showDialog(
    translate("importRegister"),
    html`<p>${translate("cardsIssued", { issued: issued_count, existing: existing_count })}</p>`,
    issued_count > MAX_SHEET_CARDS
      ? renderHint(translate("printByVillage"))
      : issued_count > 0 &&
          renderButton(translate("printCards"), () => saveSheet({ batch_id }), "primary"),
  );
}

function showImportDialog() {
  const body = html`
    <p>${translate("importRegisterHint")}</p>
    <input type="file" accept=".csv,.txt,.tsv" required aria-label=${translate("importRegister")} />`;
  const dialog = showFormDialog(translate("importRegister"), translate("continue"), body, () =>
    importRegister(/** @type {File} */ (dialog.querySelector("input")?.files?.[0])),
  );
}

/**
 * @param {MemberCard} card
 * @param {MemberCard["uses"][number]} use
 */
function renderUse({ card_id, use_limit }, { user_id, state }) {
  const isWaiting = state === "waiting_for_approval";
  const withdraw = state !== "withdrawn" && {
    label: translate(isWaiting ? "decline" : "withdrawMember"),
    consequence: translate(isWaiting ? "declineUseHint" : "withdrawMemberHint"),
    action: () => sendChange("DELETE", `${PATH}/members/${user_id}`),
  };
  const approve = isWaiting && {
    label: translate("approveUse"),
    consequence: translate(use_limit === 1 ? "approveUseHint" : "approvePosterUseHint"),
    action: () => sendChange("PUT", `${PATH}/cards/${card_id}/holders/${user_id}`),
  };
  return html`
    <div class="row wrap">
      <a class="grow" href="#/users/${user_id}">${renderUserId(user_id)} ${translate(`cardUse_${state}`)}</a>
      ${renderCommand(withdraw)}${renderCommand(approve, "primary")}
    </div>`;
}

/**
 * @param {Community} community
 * @param {MemberCard} card
 */
function renderCard(community, card) {
  const { card_id, name, member_number, village_id, use_limit, state, uses } = card;
  const title = name ?? translate("posterUses", { count: uses.length, limit: use_limit });
  const commands = [
    { label: translate("printCard"), action: () => saveSheet({ village_id, q: card_id }) },
    {
      label: translate("withdrawCard"),
      consequence: translate("withdrawCardHint"),
      action: () => sendChange("DELETE", `${PATH}/cards/${card_id}`),
    },
  ];
  const details = [
    findVillageName(community, village_id),
    member_number,
    card_id,
    translate(`card_${state}`),
  ];
  return html`
    <section class="card stack ${state === "contested" ? "unread" : ""}" key=${card_id}>
      <div class="row">
        <div class="grow"><strong dir="auto">${title}</strong>${renderHint(details.filter(Boolean).join(" · "))}</div>
        ${state !== "withdrawn" && renderIconButton("more", translate("more"), () => showMenu(title, commands))}
      </div>
      ${uses.map((use) => renderUse(card, use))}
    </section>`;
}

export function CardsView() {
  const [filter, setFilter] = useState(/** @type {{q?: string, state?: string}} */ ({}));
  const community = useQuery(fetchCommunity);
  /** @type {Page<MemberCard> | undefined} */
  const cards = useQuery(
    () => fetchList(`${PATH}/cards`, "cards", filter, SHOWN_CARD_COUNT),
    [filter],
  );
  return html`
    <${Screen} title=${translate("memberCards")} parentHash="#/community">
      <div class="row wrap toolbar">
        ${renderButton(translate("importRegister"), showImportDialog, "primary")}
        ${renderButton(translate(filter.state ? "allCards" : "contestedCards"), () => setFilter(filter.state ? {} : { state: "contested" }))}
      </div>
      <${Form} isInline submitLabel=${translate("search")} handleSubmit=${(/** @type {{q: string}} */ { q }) => setFilter(q ? { q } : {})}>
        ${renderField(translate("findCard"), "q", { type: "search", required: false })}
      <//>
      ${cards?.items.length === 0 && html`<p class="empty">${translate("emptyCards")}</p>`}
      ${community && cards?.items.map((card) => renderCard(community, card))}
      ${cards?.hasMore && renderHint(translate("moreCards"))}
    <//>`;
}
