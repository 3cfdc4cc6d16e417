/** The state of every relay of the community. */

import { fetchJson } from "../api.js";
import { CodeField, showCodeDialog } from "../components/codes.js";
import { renderButton, renderHint, renderNotice } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { showToast } from "../errors.js";
import { formatBytes, formatTimestamp, language, translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { parseUserId } from "../users.js";
import { fetchCommunity, formatRelay } from "./enrolment.js";

const PATH = "/v1/community/relays";
const CERTIFICATE_WARNING_MS = 14 * 86_400_000;

/** @param {RelayOverview} relay */
function formatName({ address, user_id }) {
  return address
    ? formatRelay(address)
    : translate("relayWithoutAddress", { id: user_id.slice(0, 8) });
}

/** @param {RelayOverview} relay */
function listProblems({ is_silent, status }) {
  const expiry = status?.certificate_expires_at ?? Infinity;
  return [
    is_silent && translate(status ? "relaySilent" : "relayNeverReported"),
    status?.is_disk_full && translate("relayDiskFull"),
    status?.is_overloaded && translate("relayOverloaded"),
    Boolean(status?.refused_for_space_count) && translate("relayLacksSpace"),
    expiry < Date.now() + CERTIFICATE_WARNING_MS && translate("relayCertificateEnds"),
  ].filter(Boolean);
}

/**
 * @param {RelayStatus} status
 * @param {number} lastContactAt
 */
function renderStatus(status, lastContactAt) {
  const expiry = status.certificate_expires_at;
  /** @type {[import("../i18n.js").MessageKey, string | number][]} */
  const statistics = [
    ["relayLastContact", formatTimestamp(lastContactAt)],
    ["version", status.version],
    ["storage", `${formatBytes(status.used_bytes)} / ${formatBytes(status.budget_bytes)}`],
    ["relayCertificate", expiry === null ? "—" : new Date(expiry).toLocaleDateString(language)],
    ["relayDevices", status.device_count],
    [
      "relayTraffic",
      `↑ ${formatBytes(status.sent_bytes_per_s)}/s ↓ ${formatBytes(status.received_bytes_per_s)}/s`,
    ],
    ["relayRefusedForSpace", status.refused_for_space_count],
    [
      status.is_closed ? "relayRefusedOutsiders" : "relayRefusedBlocked",
      status.refused_by_policy_count,
    ],
  ];
  return html`
    <dl class="statistics">
      ${statistics.map(([key, value]) => html`<div><dt class="muted">${translate(key)}</dt><dd>${value}</dd></div>`)}
    </dl>`;
}

/**
 * @param {RelayOverview} relay
 * @param {RelayOverview[]} relays
 */
function renderActions(relay, relays) {
  const path = `${PATH}/${relay.user_id}`;
  const successors = relays.filter(
    (other) => other !== relay && other.address && !other.retirement,
  );
  const fields = html`
    <p>${translate("retireRelayHint")}</p>
    <label>${translate("relaySuccessor")}
      <select name="successor_id">
        ${successors.map((other) => html`<option value=${other.user_id}>${formatName(other)}</option>`)}
      </select>
    </label>`;
  const title = translate("retireRelay");
  const showRetireDialog = () =>
    showFormDialog(title, title, fields, (body) => sendChange("PUT", `${path}/successor`, body));
  const retirementHint =
    relay.retirement === "safe_to_unplug" ? "removeRetiredRelayHint" : "removeRetiringRelayHint";
  const remove = {
    label: translate("remove"),
    consequence: translate(relay.retirement ? retirementHint : "removeCommunityRelayHint"),
    action: () => sendChange("DELETE", path),
  };
  return html`
    <div class="row wrap actions">
      ${!relay.retirement && successors.length > 0 && renderButton(title, showRetireDialog)}${renderCommand(remove)}
    </div>`;
}

async function showJoinCode() {
  const { code } = await sendChange("POST", "/v1/community/relay-codes", {});
  showCodeDialog(translate("addCommunityRelay"), translate("relayCodeHint"), code);
}

function showListDialog() {
  const fields = html`
    <p>${translate("communityRelayHint")}</p>
    <${CodeField} label=${translate("relayLink")} name="user" />
    <${CodeField} label=${translate("communityRelayAddress")} name="address" />`;
  showFormDialog(translate("listRelayByHand"), translate("save"), fields, ({ user, address }) =>
    sendChange("PUT", `${PATH}/${parseUserId(user)}`, { address }),
  );
}

/** On a relay's own page. */
export function showJoinCommunityDialog() {
  const field = html`<${CodeField} label=${translate("relayCode")} name="code" />`;
  showFormDialog(translate("joinCommunityAsRelay"), translate("join"), field, async (body) => {
    /** @type {{relay_listing: "listed" | "unlisted" | "waiting_for_community" | "waiting_for_office"}} */
    const { relay_listing } = await sendChange("PUT", "/v1/relay/community", body);
    showToast(translate(`relayListing_${relay_listing}`));
  });
}

/** @param {AwaitedGroup} group */
function renderAwaitedGroup({ user_id, user_name, is_own_devices, member_count }) {
  const values = { name: user_name ?? user_id.slice(0, 8), count: member_count };
  return renderHint(
    translate(is_own_devices ? "retirementAwaitsDevices" : "retirementAwaitsChat", values),
  );
}

export function RelaysView() {
  /** @type {RelayOverview[] | undefined} */
  const relays = useQuery(async () => (await fetchJson(PATH)).relays);
  const isOffice = useQuery(fetchCommunity)?.is_office;
  const ordered = [...(relays ?? [])].sort(
    (left, right) => listProblems(right).length - listProblems(left).length,
  );
  /** @param {RelayOverview} relay */
  const renderRelay = (relay) => html`
    <section class="card stack">
      <h2>${formatName(relay)}</h2>
      ${listProblems(relay).map((text) => renderNotice(text))}
      ${relay.retirement && renderNotice(translate(`retirement_${relay.retirement}`, { count: relay.status?.mirror_group_count ?? 0 }))}
      ${relay.retirement === "waiting_for_groups" && relay.status?.awaited_groups.map(renderAwaitedGroup)}
      ${relay.status && renderStatus(relay.status, Number(relay.last_contact_at))}
      ${isOffice && renderActions(relay, ordered)}
    </section>`;
  return html`
    <${Screen} title=${translate("communityRelays")} parentHash="#/community">
      ${
        isOffice &&
        html`<div class="row wrap">
          ${renderButton(translate("addCommunityRelay"), showJoinCode, "primary")}
          ${renderButton(translate("listRelayByHand"), showListDialog)}
        </div>`
      }
      ${relays?.length === 0 && renderHint(translate("communityLacksRelay"))}
      ${ordered.map(renderRelay)}
    <//>`;
}
