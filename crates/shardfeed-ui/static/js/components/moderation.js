/** The commands that report a message, hide it, and mute a member. */

import { showToast } from "../errors.js";
import { translate } from "../i18n.js";
import { sendChange } from "../session.js";
import { html } from "../ui.js";
import { renderField } from "./controls.js";
import { showFormDialog } from "./dialog.js";
import { formatUser } from "./user.js";

/** A character takes up to 3 bytes per UTF-16 unit, and a reason at most 600 bytes. */
const MAX_REASON_LENGTH = 200;

/**
 * Returns a command that asks for a reason.
 * @param {string} label
 * @param {string} hint
 * @param {boolean} required
 * @param {(body: Record<string, string>) => unknown} handleSubmit
 */
function createReasonCommand(label, hint, required, handleSubmit) {
  const fieldLabel = translate(required ? "muteReason" : "reportReason");
  const body = html`<p>${hint}</p>${renderField(fieldLabel, "reason", { required, maxlength: MAX_REASON_LENGTH })}`;
  return { label, action: () => showFormDialog(label, label, body, handleSubmit) };
}

/** @param {Entry} entry */
export function createReportCommand({ entry_id }) {
  return createReasonCommand(
    translate("reportMessage"),
    translate("reportHint"),
    false,
    async (body) => {
      await sendChange("POST", `/v1/messages/${entry_id}/report`, body);
      showToast(translate("reportSaved"));
    },
  );
}

/**
 * @param {Group} group
 * @param {string} entryId
 */
export function createHideCommand({ group_id }, entryId) {
  return {
    label: translate("hideMessage"),
    consequence: translate("hideMessageHint"),
    action: () => sendChange("PUT", `/v1/groups/${group_id}/hidden/entries/${entryId}`),
  };
}

/**
 * Returns the command that mutes `member`, or ends the mute if it has a `mute_reason`.
 * @param {Group} group
 * @param {{user_id: string, name: string | null, mute_reason?: string | null}} member
 */
export function createMuteCommand({ group_id }, member) {
  const [path, user] = [
    `/v1/groups/${group_id}/muted/${member.user_id}`,
    formatUser(member, group_id),
  ];
  if (typeof member.mute_reason === "string")
    return {
      label: translate("unmuteMember"),
      consequence: translate("unmuteMemberHint", { user }),
      action: () => sendChange("DELETE", path),
    };
  const hint = translate("muteMemberHint", { user });
  return createReasonCommand(translate("muteMember"), hint, true, (body) =>
    sendChange("PUT", path, body),
  );
}
