/** Choosing the relays that hold chats for members who are away. */

import { fetchJson } from "../api.js";
import { CodeField } from "../components/codes.js";
import { renderButton, renderHint } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { parseUserId } from "../users.js";

/** Lists the connected relays that the user added. */
function listOwnRelays() {
  return status.peers.filter(
    (peer) =>
      peer.is_relay && peer.user_id && (peer.source === "saved" || peer.source === "configured"),
  );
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

/**
 * Asks whether the user's relay may hold the chats that they create.
 * @param {{isQuestionOnly?: boolean}} props If set, it shows nothing once the user has answered.
 */
export function DefaultMirrorCard({ isQuestionOnly }) {
  /** @type {{mirror_ids: string[], is_chosen: boolean} | undefined} */
  const setting = useQuery(() => fetchJson("/v1/default-mirrors"));
  const [relay] = listOwnRelays();
  if (!setting || status.is_relay || !status.is_linked || status.is_suspended) return null;
  const isEnabled = setting.mirror_ids.length > 0;
  if ((isQuestionOnly && setting.is_chosen) || (!isEnabled && !relay)) return null;
  const saveMirrors = (/** @type {unknown[]} */ mirror_ids) =>
    sendChange("PUT", "/v1/default-mirrors", { mirror_ids });
  const disable = {
    label: translate("turnOff"),
    consequence: translate("mirrorOffHint"),
    action: () => saveMirrors([]),
  };
  return html`
    <section class="card stack">
      <h2>${translate("mirrorQuestion")}</h2>
      <p>${isEnabled ? translate("mirrorEnabled", { relays: formatMirrors(setting.mirror_ids) }) : translate("mirrorBenefit", { relay: relay.address })}</p>
      ${renderHint(translate("mirrorDisclosure"))}
      <div class="row wrap actions">
        ${!setting.is_chosen && renderButton(translate("mirrorDecline"), () => saveMirrors([]))}
        ${isEnabled ? renderCommand(disable) : renderButton(translate("mirrorAllow"), () => saveMirrors([relay.user_id]), "primary")}
      </div>
    </section>`;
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
