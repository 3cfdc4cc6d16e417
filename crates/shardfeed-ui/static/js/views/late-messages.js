/** What a removal left undecided in a group: a removed member's messages, and a revoked device's exclusions. */

import { fetchList } from "../api.js";
import { renderHint, renderNotice } from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { getEntryKey } from "../components/entry.js";
import { renderList, useList } from "../components/list.js";
import { formatUser, renderUserLink } from "../components/user.js";
import { describeContent } from "../content.js";
import { formatTimestamp, translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { fetchProfile, fetchUsers } from "../users.js";

/** @typedef {Entry & {user: Profile}} LateMessage */

/**
 * Lists for an admin the messages of removed members that no member shows.
 * @param {{path: string, isDirect: boolean}} props `path` is that of the group.
 */
export function LateMessages({ path, isDirect }) {
  /** @type {import("../components/list.js").ListWindow<LateMessage>} */
  const messages = useList("late messages", async (count) => {
    const page = await fetchList(`${path}/late-messages`, "entries", {}, count);
    const addUser = async (/** @type {Entry} */ entry) => ({
      ...entry,
      user: await fetchProfile(entry.author),
    });
    return { ...page, items: await Promise.all(page.items.map(addUser)) };
  });
  if (!messages.items?.length) return null;
  return html`
    <h2>${translate(isDirect ? "latePartnerMessages" : "lateMessages")}</h2>
    ${renderHint(translate(isDirect ? "latePartnerMessagesHint" : "lateMessagesHint"))}
    ${renderList(messages, { getKey: getEntryKey, renderItem: (message) => renderLateMessage(path, message) })}`;
}

/**
 * @param {string} path
 * @param {LateMessage} message
 */
function renderLateMessage(path, message) {
  const { entry_id, author, user, timestamp } = message;
  const dismiss = {
    label: translate("dismissMessages"),
    consequence: translate("dismissMessagesHint", { user: formatUser(user) }),
    action: () => sendChange("POST", `${path}/late-messages/dismiss`, { user_id: author }),
  };
  const keep = {
    label: translate("keep"),
    consequence: translate("keepMessageHint"),
    action: () => sendChange("POST", `${path}/late-messages/keep`, { entry_ids: [entry_id] }),
  };
  return html`
    <article class="card stack unread">
      ${renderUserLink(author, user.name, formatTimestamp(timestamp))}
      <p class="text" dir="auto">${describeContent(message)}</p>
      <div class="row wrap actions">${renderCommand(dismiss, "danger")}${renderCommand(keep)}</div>
    </article>`;
}

/**
 * Names, on a revoked device, the users whose exclusion by it reached no member.
 * @param {{groupId: string}} props
 */
export function UndeliveredExclusions({ groupId }) {
  /** @type {(Profile & {kind: string})[] | undefined} */
  const users = useQuery(
    async () => (await fetchUsers(`/v1/groups/${groupId}/undecided`, "members")).items,
  );
  return users
    ?.filter((user) => user.kind === "undelivered_exclusion")
    .map((user) => renderNotice(translate("undeliveredExclusion", { user: formatUser(user) })));
}
