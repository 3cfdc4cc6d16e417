/** Choosing the relays that hold chats for members who are away. */

import { fetchJson, fetchList, ignoreNotFound } from "../api.js";
import { CodeField } from "../components/codes.js";
import { renderButton, renderCheckbox, renderHint, renderNotice } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { isChosenPeer } from "../components/screen.js";
import { translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { parseUserId } from "../users.js";
import { addTitle, formatTitle } from "./chats.js";
import {
  canChangeMirrors,
  pollMirrors,
  renderMirrorProblems,
  sendMirrorChange,
} from "./mirror-repair.js";

/** Lists the connected relays that the user added. */
function listOwnRelays() {
  return status.peers.filter((peer) => peer.is_relay && peer.user_id && isChosenPeer(peer));
}

/** @param {string[]} userIds */
export function formatMirrors(userIds) {
  return userIds
    .map(
      (userId) =>
        status.peers.find((peer) => peer.user_id === userId)?.address ?? userId.slice(0, 8),
    )
    .join(", ");
}

/** @param {{user_id: string}[]} relays */
function saveDefault(relays) {
  return sendChange("PUT", "/v1/default-mirrors", {
    mirror_ids: relays.map((relay) => relay.user_id),
  });
}

/** @param {{user_id: string, address: string | null}[]} relays */
function formatRelays(relays) {
  return relays.map((relay) => relay.address ?? relay.user_id.slice(0, 8)).join(", ");
}

/** Offers the default mirrors to the user's chats that have none, if there are any. */
async function showExistingChatsDialog() {
  /** @type {MirrorOverview} */
  const { unmirrored_group_ids } = await fetchJson("/v1/mirrors");
  const groupIds = new Set(unmirrored_group_ids);
  /** @type {Page<Group>} */
  const { items } = await fetchList("/v1/groups", "groups");
  const chats = await Promise.all(
    items.filter((group) => groupIds.has(group.group_id)).map(addTitle),
  );
  if (chats.length === 0) return;
  const body = html`
    <p>${translate("mirrorExistingHint")}</p>
    ${chats.map((chat) => renderCheckbox(formatTitle(chat), { name: chat.group_id, defaultChecked: true }))}
    ${renderHint(translate("mirrorDisclosure"))}`;
  showFormDialog(translate("mirrorExisting"), translate("mirrorAllow"), body, (values) =>
    sendMirrorChange("/v1/mirrors/apply-default", { group_ids: Object.keys(values) }),
  );
}

/**
 * @param {Child} text
 * @param {Child[]} buttons
 */
function renderQuestionCard(text, ...buttons) {
  return html`
    <section class="card stack">
      <h2>${translate("mirrorQuestion")}</h2>
      <p>${text}</p>
      ${renderHint(translate("mirrorDisclosure"))}
      <div class="row wrap actions">${buttons}</div>
    </section>`;
}

/**
 * @param {Relay[]} suggested
 * @param {boolean} canDecline
 */
function renderQuestion(suggested, canDecline, handleAnswer = () => {}) {
  const allow = () => saveDefault(suggested).then(handleAnswer).then(showExistingChatsDialog);
  return renderQuestionCard(
    translate("mirrorBenefit", { relays: formatRelays(suggested) }),
    canDecline &&
      renderButton(translate("mirrorDecline"), () => saveDefault([]).then(handleAnswer)),
    renderButton(translate("mirrorAllow"), allow, "primary"),
  );
}

/**
 * Asks the mirror question during the first start. If the user's relay does not answer, the timeline
 * asks once it does.
 * @param {(renderStep: (finish: () => void) => Child) => Promise<void>} showStep
 */
export async function runMirrorStep(showStep) {
  const suggested = await pollMirrors(({ suggested }) => suggested.length > 0 && suggested);
  if (suggested) await showStep((finish) => renderQuestion(suggested, true, finish));
}

/**
 * Shows the mirrors that need the user's attention, and whether relays may hold new chats.
 * @param {{isQuestionOnly?: boolean}} props If set, it shows only what awaits an answer.
 */
export function DefaultMirrorCard({ isQuestionOnly }) {
  /** @type {[{is_chosen: boolean}, MirrorOverview] | undefined} */
  const responses = useQuery(() =>
    Promise.all([fetchJson("/v1/default-mirrors"), fetchJson("/v1/mirrors")]),
  );
  if (!responses || !canChangeMirrors()) return null;
  const [{ is_chosen }, overview] = responses;
  return [
    renderMirrorProblems(overview, Boolean(isQuestionOnly)),
    !(isQuestionOnly && is_chosen) && renderDefault(overview, is_chosen),
  ];
}

/**
 * @param {MirrorOverview} overview
 * @param {boolean} isChosen
 */
function renderDefault({ mirrors, suggested, unmirrored_group_ids }, isChosen) {
  const defaults = mirrors.filter((mirror) => mirror.is_default);
  if (defaults.length === 0) return suggested.length > 0 && renderQuestion(suggested, !isChosen);
  const disable = {
    label: translate("turnOff"),
    consequence: translate("mirrorOffHint"),
    action: () => saveDefault([]),
  };
  const second =
    defaults.length === 1 &&
    defaults[0].health === "available" &&
    suggested.find((relay) => relay.user_id !== defaults[0].user_id);
  return renderQuestionCard(
    [
      translate("mirrorEnabled", { relays: formatRelays(defaults) }),
      unmirrored_group_ids.length > 0 &&
        ` ${translate("mirrorMissingCount", { count: unmirrored_group_ids.length })}`,
    ],
    renderCommand(disable),
    second &&
      renderButton(translate("mirrorAddSecond", { relay: second.address }), () =>
        saveDefault([defaults[0], second]),
      ),
    unmirrored_group_ids.length > 0 &&
      renderButton(translate("mirrorExisting"), showExistingChatsDialog),
  );
}

/**
 * Tells a member that the chat has no mirror, because their operators declined or stopped it.
 * @param {{chat: Group}} props
 */
export function DepartedMirrorNotice({ chat }) {
  const path = `/v1/groups/${chat.group_id}/departed-mirrors`;
  const mirrorIds = useQuery(() => fetchJson(path).catch(ignoreNotFound))?.mirror_ids ?? [];
  return (
    mirrorIds.length > 0 &&
    chat.mirror_ids.every((mirrorId) => mirrorIds.includes(mirrorId)) &&
    renderNotice(
      translate("mirrorDeparted", { relays: formatMirrors(mirrorIds) }),
      chat.role === "admin" && renderButton(translate("addMirror"), () => showMirrorDialog(chat)),
    )
  );
}

/** @param {Group} group */
export function showMirrorDialog({ group_id, mirror_ids }) {
  const relay = listOwnRelays().find((peer) => !mirror_ids.includes(peer.user_id ?? ""));
  const body = html`
    ${renderHint(translate("mirrorDisclosure"))}
    ${relay && html`<p>${translate("mirrorSuggestion", { relay: relay.address })}</p>`}
    <${CodeField} label=${translate("relayLink")} name="relay" defaultValue=${relay?.user_id ?? ""} />`;
  showFormDialog(translate("addMirror"), translate("addMirror"), body, (values) =>
    sendChange("POST", `/v1/groups/${group_id}/mirrors`, { user_id: parseUserId(values.relay) }),
  );
}
