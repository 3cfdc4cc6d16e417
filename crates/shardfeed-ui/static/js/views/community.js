/** The user's community: its officers, and for the office its relays and villages. */

import { fetchJson } from "../api.js";
import { CodeField } from "../components/codes.js";
import {
  renderButton,
  renderCheckbox,
  renderField,
  renderHint,
  renderIconButton,
  renderNotice,
} from "../components/controls.js";
import { renderCommand, showFormDialog, showMenu } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { renderUserLink, showUserDialog } from "../components/user.js";
import { showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { fetchProfile } from "../users.js";
import { saveSheet, showPosterDialog } from "./cards.js";
import {
  fetchCommunity,
  findVillageName,
  formatRelay,
  renderEnrolment,
  renderVillageField,
  showCardDialog,
} from "./enrolment.js";

const PATH = "/v1/community";
const MAX_NAME_LENGTH = 40;

export function CommunityView() {
  const community = useQuery(fetchCommunity);
  return html`
    <${Screen} title=${community?.name ?? translate("community")} parentHash="#/settings">
      ${community === null && renderStart()}
      ${
        community && [
          community.is_forked && renderNotice(translate("communityForked")),
          community.enrolment && renderEnrolment(community, community.enrolment),
          renderRelayLink(community),
          community.is_office && [
            html`<a class="card" href="#/cards">${translate("memberCards")}</a>`,
            renderVillages(community),
          ],
          renderOfficers(community),
        ]
      }
    <//>`;
}

/**
 * @param {string} title
 * @param {string} method
 * @param {string} path
 * @param {{name?: string, hint?: string}} options
 */
function showNameDialog(title, method, path, { name, hint } = {}) {
  const attributes = { defaultValue: name, maxlength: MAX_NAME_LENGTH };
  const body = [hint && html`<p>${hint}</p>`, renderField(translate("name"), "name", attributes)];
  showFormDialog(title, translate("save"), body, (values) => sendChange(method, path, values));
}

function renderStart() {
  const [title, hint] = [translate("createCommunity"), translate("createCommunityHint")];
  return [
    renderHint(translate("communityHint")),
    renderButton(translate("scanCard"), showCardDialog, "primary"),
    renderButton(title, () => showNameDialog(title, "PUT", PATH, { hint })),
  ];
}

/**
 * @param {string} title
 * @param {Child} items
 * @param {Child[]} buttons
 */
function renderSection(title, items, ...buttons) {
  return html`<section class="card stack"><h2>${title}</h2>${items}<div class="row wrap">${buttons}</div></section>`;
}

/**
 * @param {string} path
 * @param {import("../i18n.js").MessageKey} hintKey
 */
function renderRemoveButton(path, hintKey) {
  const action = () => sendChange("DELETE", path);
  return renderCommand({ label: translate("remove"), consequence: translate(hintKey), action });
}

/** @param {Community} community */
function renderOfficers(community) {
  const { is_office, enrolment } = community;
  const officers = community.officers.filter(
    ({ village_id }) => is_office || village_id === null || village_id === enrolment?.village_id,
  );
  /** @param {string} userId */
  const showOfficerDialog = async (userId) => {
    const { name } = await fetchProfile(userId);
    const fields = [
      renderField(translate("officerName"), "name", {
        defaultValue: name,
        maxlength: MAX_NAME_LENGTH,
      }),
      renderField(translate("officerTitle"), "title", { maxlength: MAX_NAME_LENGTH }),
      renderVillageField(community, { emptyLabel: translate("wholeCommunity") }),
    ];
    showFormDialog(translate("addOfficer"), translate("save"), fields, ({ village_id, ...rest }) =>
      sendChange("PUT", `${PATH}/officers/${userId}`, {
        ...rest,
        village_id: village_id ? Number(village_id) : null,
      }),
    );
  };
  const items = officers.map(
    ({ user_id, name, village_id }) => html`
      <div class="row">
        ${renderUserLink(user_id, name, findVillageName(community, village_id) ? "" : translate("wholeCommunity"))}
        ${is_office && renderRemoveButton(`${PATH}/officers/${user_id}`, "removeOfficerHint")}
      </div>`,
  );
  const title = translate("addOfficer");
  const addButton =
    is_office && renderButton(title, () => showUserDialog(title, showOfficerDialog));
  return (is_office || items.length > 0) && renderSection(translate("officers"), items, addButton);
}

/**
 * The office and the officers of the whole community see the page of relays.
 * @param {Community} community
 */
function renderRelayLink({ is_office, officers, relays }) {
  const isOfficer = officers.some(
    (held) => held.user_id === status.user_id && held.village_id === null,
  );
  return [
    is_office && relays.length === 0 && renderNotice(translate("communityLacksRelay")),
    (is_office || isOfficer) &&
      html`<a class="card" href="#/relays">${translate("communityRelays")}</a>`,
  ];
}

/**
 * @param {Community} community
 * @param {Village} village
 */
async function showVillageMenu({ relays }, { village_id, name, relay_ids, follow_ids }) {
  const path = `${PATH}/villages/${village_id}`;
  /** @type {{groups: VillageGroup[]}} */
  const { groups } = await fetchJson(`${path}/groups`);
  const follows = await Promise.all(follow_ids.map(fetchProfile));
  const relayFields = relays.map(({ user_id, address }) =>
    renderCheckbox(formatRelay(address), {
      name: user_id,
      defaultChecked: relay_ids.includes(user_id),
    }),
  );
  const showRelayDialog = () =>
    showFormDialog(translate("villageRelays"), translate("save"), relayFields, (values) =>
      sendChange("PATCH", path, { relay_ids: Object.keys(values) }),
    );
  const setFollows = (/** @type {string[]} */ userIds) =>
    sendChange("PATCH", path, { follow_ids: [...new Set(userIds)] });
  const addFollow = (/** @type {string} */ userId) => setFollows([...follow_ids, userId]);
  showMenu(name, [
    { label: translate("printCards"), action: () => saveSheet({ village_id, state: "unused" }) },
    { label: translate("newPoster"), action: () => showPosterDialog(village_id) },
    {
      label: translate("rename"),
      action: () => showNameDialog(translate("rename"), "PATCH", path, { name }),
    },
    relays.length > 0 && { label: translate("villageRelays"), action: showRelayDialog },
    {
      label: translate("addVillageFollow"),
      action: () => showUserDialog(translate("addVillageFollow"), addFollow),
    },
    ...follows.map(({ user_id, name }) => ({
      label: translate("removeVillageFollow", { name: name ?? user_id.slice(0, 8) }),
      action: () => setFollows(follow_ids.filter((id) => id !== user_id)),
    })),
    ...groups.map(({ group_id, name }) => ({
      label: translate("removeVillageGroup", { name }),
      consequence: translate("removeVillageGroupHint"),
      action: () => sendChange("DELETE", `${path}/groups/${group_id}`),
    })),
  ]);
}

/** @param {Community} community */
function renderVillages(community) {
  const showGroupDialog = () =>
    showFormDialog(
      translate("addVillageGroup"),
      translate("save"),
      html`<p>${translate("addVillageGroupHint")}</p><${CodeField} label=${translate("offerCode")} name="offer_code" />`,
      async (body) => {
        await sendChange("POST", `${PATH}/groups`, body);
        setTimeout(() => showToast(translate("groupListed")));
      },
    );
  const items = community.villages.map(
    (village) => html`
      <div class="row">
        <span class="grow truncate" dir="auto">${village.name}</span>
        ${renderIconButton("more", translate("more"), () => showVillageMenu(community, village))}
      </div>`,
  );
  const title = translate("addVillage");
  return renderSection(
    translate("villages"),
    items,
    renderButton(title, () => showNameDialog(title, "POST", `${PATH}/villages`)),
    renderButton(translate("addVillageGroup"), showGroupDialog),
  );
}
