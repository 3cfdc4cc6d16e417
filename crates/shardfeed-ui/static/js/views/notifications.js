/** Replies, likes and new followers. */

import { fetchList } from "../api.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { renderUserAvatar, renderUserName } from "../components/user.js";
import { summarizeEntry } from "../content.js";
import { reportError } from "../errors.js";
import { formatTimestamp, translate } from "../i18n.js";
import { sendChange } from "../session.js";
import { html, useEffect, useMemo } from "../ui.js";

/** @param {UserNotification} notification */
function getKey({ kind, user_id, entry_id }) {
  return `${kind}-${user_id}-${entry_id}`;
}

export function NotificationsView() {
  /** @type {import("../components/list.js").ListWindow<UserNotification>} */
  const list = useList("notifications", (count) =>
    fetchList("/v1/notifications", "notifications", {}, count),
  );
  /** Those that were unread during this visit stay highlighted. */
  const newKeys = useMemo(() => new Set(), []);
  const unread = list.items?.filter((item) => item.is_unread) ?? [];
  for (const item of unread) newKeys.add(getKey(item));
  useEffect(() => {
    if (unread.length > 0 && !document.hidden)
      sendChange("POST", "/v1/notifications/read").catch(reportError);
  }, [unread.length, document.hidden]);

  /** @param {UserNotification} item */
  const renderItem = (item) => html`
    <a class="card row align-start ${newKeys.has(getKey(item)) ? "unread" : ""}" href=${item.entry_id ? `#/posts/${item.entry_id}` : `#/users/${item.user_id}`}>
      ${renderUserAvatar(item.user_id, item.name)}
      <div class="grow">
        ${renderUserName(item.user_id, item.name)}
        <p class="muted">${translate(`notification_${item.kind}`)} · ${formatTimestamp(item.timestamp)}</p>
        ${item.entry && html`<p class="truncate" dir="auto">${summarizeEntry(item.entry)}</p>`}
      </div>
    </a>`;
  return html`
    <${Screen} title=${translate("notifications")}>
      ${renderList(list, { getKey, renderItem, empty: translate("emptyNotifications") })}
    <//>`;
}
