/** The groups that a relay mirrors, for its operator. */

import { fetchJson, fetchList } from "../api.js";
import { renderHint } from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { renderUserLink } from "../components/user.js";
import { formatBytes, translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { createDiscardCommand, renderInvitationButtons } from "./chats.js";

const PATH = "/v1/mirrors/hosted";

export function HostedGroupsView() {
  const groups = useList("hosted groups", (count) => fetchList(PATH, "groups", {}, count));
  const totals = useQuery(async () => (await fetchJson(PATH, { limit: 1 })).totals);
  const summary =
    totals?.group_count > 0 &&
    translate("hostingTotals", {
      count: totals.group_count,
      size: formatBytes(totals.size_bytes),
      quota: formatBytes(totals.quota_bytes),
    });
  return html`
    <${Screen} title=${translate("mirroredGroups")}>
      ${summary && renderHint(summary)}
      ${renderList(groups, { getKey: (group) => group.group_id, renderItem: renderGroup, empty: translate("emptyMirroredGroups"), className: "stack compact" })}
    <//>`;
}

/** @param {HostedGroup} group */
function renderGroup(group) {
  const { group_id, state, member_count } = group;
  const stop = {
    label: translate("stopMirroring"),
    consequence: translate("stopMirroringHint"),
    action: () => sendChange("POST", `/v1/groups/${group_id}/leave`),
  };
  const hasEnded = state === "left" || state === "excluded";
  const detail =
    state === "member"
      ? translate("memberAndInviteeCount", { count: member_count })
      : translate(hasEnded ? "mirroringEnded" : "requestedMirror");
  const sizes = { size: formatBytes(group.size_bytes), total: formatBytes(group.requester_bytes) };
  return html`
    <section class="card stack">
      <h2>${translate("unnamedGroup")} ${group_id.slice(0, 8)}</h2>
      ${renderUserLink(group.requester_id, group.requester_name, detail)}
      ${renderHint(translate("hostedSize", sizes))}
      <div class="row actions">${state === "invited" ? renderInvitationButtons({ group_id }) : renderCommand(hasEnded ? createDiscardCommand(group_id) : stop, "danger")}</div>
    </section>`;
}
