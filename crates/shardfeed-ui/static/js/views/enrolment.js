/** A member's side of a community: scanning a card, and what the enrolment waits for. */

import { fetchJson, sendJson } from "../api.js";
import { CodeField, showCodeDialog } from "../components/codes.js";
import { renderButton, renderHint, renderLink, renderNotice } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { formatError, InputError, showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";

/**
 * @param {string} text
 * @returns {boolean} Whether `text` has the code of a card or poster.
 */
export function hasCardCode(text) {
  return /sfcard1/i.test(text.normalize("NFKC"));
}

/** @returns {Promise<Community | null>} */
export async function fetchCommunity() {
  return (await fetchJson("/v1/community")).community;
}

/**
 * @param {string} code
 * @returns {Promise<CardPreview>}
 */
export function fetchCardPreview(code) {
  return sendJson("POST", "/v1/enrolment/preview", { code });
}

/** @param {string} address */
export function formatRelay(address) {
  return address.replace(/^https?:\/\/|[0-9a-f]{64}@|\/#.*/g, "");
}

/** @param {CardPreview} preview */
export function renderCardPreview({ name, relay_address }) {
  const relay = relay_address && formatRelay(relay_address);
  return html`
    <p>${name ? translate("cardQuestion", { name }) : translate("posterQuestion")}</p>
    ${renderHint([translate("enrolHint"), relay && ` ${translate("enrolRelayHint", { relay })}`])}`;
}

/**
 * Enrols, and replaces the current address, which may hold the card's secret.
 * @param {string} code
 */
export async function enrol(code) {
  await sendChange("PUT", "/v1/enrolment", { code });
  location.replace("#/community");
}

export function showCardDialog() {
  const field = html`<${CodeField} label=${translate("cardCode")} name="code" />`;
  showFormDialog(translate("scanCard"), translate("enrol"), field, ({ code }) => enrol(code));
}

/** The screen that the URL on a card opens. Another site can open it too, so the user confirms. */
export function EnrolView() {
  const code = location.hash;
  const preview = useQuery(() => fetchCardPreview(code).catch(formatError), [code]);
  return html`
    <${Screen} title=${translate("community")} parentHash="#/community">
      ${
        typeof preview === "string"
          ? renderNotice(preview)
          : preview &&
            html`<section class="card stack">${renderCardPreview(preview)}${renderButton(translate("enrol"), () => enrol(code), "primary")}</section>`
      }
    <//>`;
}

/**
 * @param {Community} community
 * @param {number | null} villageId
 */
export function findVillageName({ villages }, villageId) {
  return villages.find((village) => village.village_id === villageId)?.name;
}

/**
 * @param {Community} community
 * @param {Enrolment} enrolment
 */
export function renderEnrolment(community, { card_id, name, village_id, state, groups }) {
  const leave = {
    label: translate("leaveCommunity"),
    consequence: translate("leaveCommunityHint"),
    action: () => sendChange("DELETE", "/v1/enrolment"),
  };
  /** @param {VillageGroup} group */
  const renderGroup = ({ group_id, name, state }) => {
    const content = html`<strong dir="auto">${name}</strong>${renderHint(translate(`villageGroup_${state ?? "none"}`))}`;
    return state
      ? html`<a class="card" href="#/groups/${group_id}">${content}</a>`
      : html`<div class="card">${content}</div>`;
  };
  const stateText = translate(`enrolment_${state}`);
  return html`
    <section class="card stack">
      <h2 dir="auto">${[name, findVillageName(community, village_id)].filter(Boolean).join(" · ")}</h2>
      ${state === "enrolled" ? html`<p>${stateText}</p>` : renderNotice(stateText)}
      ${renderHint(translate("cardNumber", { number: card_id }))}
      <div class="row wrap">${renderButton(translate("scanAnotherCard"), showCardDialog)}${renderCommand(leave)}</div>
    </section>
    ${groups.map(renderGroup)}`;
}

/** Shows, above the chats, an enrolment that has not completed. */
export function PendingEnrolment() {
  const state = useQuery(fetchCommunity)?.enrolment?.state;
  return (
    state?.startsWith("waiting") &&
    renderNotice(translate(`enrolment_${state}`), renderLink(translate("community"), "#/community"))
  );
}

/**
 * @param {Community} community
 * @param {{selectedId?: number, emptyLabel?: string}} options `emptyLabel` adds a choice of no village.
 */
export function renderVillageField({ villages }, { selectedId, emptyLabel } = {}) {
  return html`
    <label>${translate("village")}
      <select name="village_id" required=${!emptyLabel}>
        ${emptyLabel && html`<option value="">${emptyLabel}</option>`}
        ${villages.map(({ village_id, name }) => html`<option value=${village_id} selected=${village_id === selectedId}>${name}</option>`)}
      </select>
    </label>`;
}

/**
 * Lets an admin open its group to the cards of a village.
 * @param {string} groupId
 */
export async function showOpenGroupDialog(groupId) {
  const community = await fetchCommunity();
  if (!community?.villages.length) throw new InputError("error_not_enrolled");
  const title = translate("openToCards");
  const field = renderVillageField(community, { selectedId: community.enrolment?.village_id });
  const body = [html`<p>${translate("openToCardsHint")}</p>`, field];
  showFormDialog(title, translate("continue"), body, async ({ village_id }) => {
    const request = { village_id: Number(village_id) };
    const { offer_code } = await sendChange("POST", `/v1/groups/${groupId}/cards`, request);
    if (community.is_office) setTimeout(() => showToast(translate("groupListed")));
    else showCodeDialog(title, translate("offerCodeHint"), offer_code);
  });
}
