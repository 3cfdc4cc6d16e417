/** The pinned announcement of a group, above its messages. */

import { fetchJson, ignoreNotFound } from "../api.js";
import { summarizeEntry } from "../content.js";
import { translate } from "../i18n.js";
import { getViewState } from "../navigation.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { renderButton, renderHint } from "./controls.js";
import { openDialog, renderMenuItems } from "./dialog.js";
import { renderBody } from "./entry.js";
import { renderIcon } from "./icons.js";
import { canRespond } from "./message.js";
import { getMessagePath, showResponses } from "./responses.js";
import { renderUserName } from "./user.js";

/**
 * Returns the bar that opens the announcement, if there is one.
 * @param {Group} group
 * @param {(entryId: string) => void} showOriginal
 */
export function useAnnouncementBar(group, showOriginal) {
  /** @type {{announcement?: Announcement | null}} */
  const state = getViewState("announcement", {});
  const path = `/v1/groups/${group.group_id}/announcement`;
  useQuery(async () => {
    if (!group.direct_user_id)
      state.announcement = (await fetchJson(path).catch(ignoreNotFound))?.announcement;
  });
  if (!state.announcement) return null;
  const { message, is_confirmed, confirmation_count } = state.announcement;
  const isAdmin = group.role === "admin" && canRespond(group);
  const canConfirm = !is_confirmed && message.author !== status.user_id && canRespond(group);
  const commands = [
    { label: translate("showInChat"), action: () => showOriginal(message.entry_id) },
    isAdmin && {
      label: translate("confirmationCount", { count: confirmation_count }),
      action: () => showResponses(message, "confirmations"),
    },
    isAdmin && { label: translate("unpinAnnouncement"), action: () => sendChange("DELETE", path) },
  ];
  const confirmMessage = () => sendChange("PUT", getMessagePath(message, "confirmation"));
  const showAnnouncement = () =>
    openDialog(translate("announcement"), (close) => [
      renderUserName(message.author, message.author_name, message.group_id ?? undefined),
      renderBody(message, true),
      is_confirmed && renderHint(`✓ ${translate("announcementConfirmed")}`),
      canConfirm &&
        renderButton(translate("confirmReading"), () => confirmMessage().then(close), "primary"),
      renderMenuItems(commands, close),
    ]);
  const label = html`
    ${renderIcon("pinned")}<bdi class="grow truncate">${summarizeEntry(message)}</bdi>
    ${canConfirm && html`<span class="badge">${translate("toConfirm")}</span>`}`;
  return renderButton(label, showAnnouncement, "announcement");
}
