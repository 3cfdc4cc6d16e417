/** The space that the files of chats take, and freeing it on this device. */

import { fetchJson, fetchList } from "../api.js";
import { renderButton, renderCheckbox, renderHint, renderNotice } from "../components/controls.js";
import { showDialog, showFormDialog } from "../components/dialog.js";
import { renderChatAvatar } from "../components/user.js";
import { showToast } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { addTitle, formatTitle } from "./chats.js";

/** @returns {Promise<ChatFileUsage[]>} */
async function fetchUsages() {
  return (await fetchList("/v1/storage/chats", "chats")).items;
}

/** @param {ChatFileUsage | undefined} usage */
function describeUsage(usage) {
  return translate("chatSpaceUse", {
    count: usage?.file_count ?? 0,
    size: formatBytes(usage?.file_bytes ?? 0),
  });
}

/**
 * Shows the space of one chat's files, and offers to free it.
 * @param {string} groupId
 */
export async function showChatSpace(groupId) {
  const usage = (await fetchUsages()).find(({ group_id }) => group_id === groupId);
  const summary = html`<p>${describeUsage(usage)}</p>`;
  if (!usage) return showDialog(translate("chatSpace"), summary);
  const lastCopies = { count: usage.last_copy_count, size: formatBytes(usage.last_copy_bytes) };
  const body = [
    summary,
    renderHint(translate("freeSpaceHint")),
    lastCopies.count > 0 && [
      renderNotice(translate("lastCopyWarning", lastCopies)),
      renderCheckbox(translate("removeLastCopies"), { name: "includesLastCopies" }),
    ],
  ];
  showFormDialog(
    translate("chatSpace"),
    translate("freeSpace"),
    body,
    async ({ includesLastCopies }) => {
      const path = `/v1/storage/chats/${groupId}?include_last_copies=${Boolean(includesLastCopies)}`;
      const { file_bytes } = await sendChange("DELETE", path);
      showToast(translate("freedSpace", { size: formatBytes(file_bytes) }));
    },
  );
}

export function ChatSpaceCard() {
  const rows = useQuery(async () => {
    const addChat = async (/** @type {ChatFileUsage} */ usage) => ({
      usage,
      chat: await addTitle(/** @type {Group} */ (await fetchJson(`/v1/groups/${usage.group_id}`))),
    });
    return Promise.all((await fetchUsages()).map(addChat));
  });
  const buttons = rows?.map(({ usage, chat }) =>
    renderButton(
      html`${renderChatAvatar(chat)}<div class="grow"><p class="truncate" dir="auto">${formatTitle(chat)}</p>${renderHint(describeUsage(usage))}</div>`,
      () => showChatSpace(chat.group_id),
      "choice",
    ),
  );
  return html`
    <section class="card stack">
      <h2>${translate("chatSpace")}</h2>
      ${buttons?.length === 0 ? renderHint(translate("emptyChatSpace")) : buttons}
    </section>`;
}
