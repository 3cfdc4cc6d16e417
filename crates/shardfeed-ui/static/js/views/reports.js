/** The open reports of a group, for its admins. */

import { fetchJson, fetchList } from "../api.js";
import { renderButton } from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { renderList, useList } from "../components/list.js";
import { renderQuote } from "../components/message.js";
import { createHideCommand, createMuteCommand } from "../components/moderation.js";
import { Screen } from "../components/screen.js";
import { renderUserLink } from "../components/user.js";
import { formatTimestamp, translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";

/**
 * @param {MessageReport} report
 * @param {Group} group
 * @param {Member[]} members
 */
function renderReport(
  { report_id, reporter, reporter_name, reason, timestamp, message, is_edited },
  group,
  members,
) {
  const { group_id } = group;
  const author = members.find(
    ({ user_id, role }) => user_id === message.author && role === "member",
  );
  const closeReport = () => sendChange("DELETE", `/v1/groups/${group_id}/reports/${report_id}`);
  const detail = translate("reportedAt", { time: formatTimestamp(timestamp) });
  return html`
    <section class="card stack report">
      ${renderUserLink(reporter, reporter_name, detail, group_id)}
      ${reason && html`<p class="text" dir="auto">${reason}</p>`}
      ${renderQuote(message, group, (entryId) => location.assign(`#/groups/${group_id}/${entryId}`))}
      ${is_edited && html`<p class="muted">${translate("reportedMessageEdited")}</p>`}
      ${
        message.state !== "shown" &&
        message.author &&
        renderUserLink(message.author, message.author_name, translate("reportedAuthor"), group_id)
      }
      <div class="row wrap toolbar">
        ${author && renderCommand(createMuteCommand(group, author))}
        ${message.state === "shown" && renderCommand(createHideCommand(group, message.entry_id))}
        ${renderButton(translate("closeReport"), closeReport, "primary")}
      </div>
    </section>`;
}

/** @param {{id: string}} props */
export function ReportsView({ id }) {
  const path = `/v1/groups/${id}`;
  /** @type {[Group, Page<Member>] | undefined} */
  const context = useQuery(() =>
    Promise.all([fetchJson(path), fetchList(`${path}/members`, "members")]),
  );
  const reports = useList("reports", (count) => fetchList(`${path}/reports`, "reports", {}, count));
  return html`
    <${Screen} title=${translate("reports")} parentHash="#/groups/${id}">
      ${
        context &&
        renderList(reports, {
          getKey: (report) => report.report_id,
          renderItem: (report) => renderReport(report, context[0], context[1].items),
          empty: translate("emptyReports"),
        })
      }
    <//>`;
}
