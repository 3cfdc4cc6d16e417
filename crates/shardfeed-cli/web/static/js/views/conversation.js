/** The messages of one group or direct conversation. */

import { fetchList, sendJson } from "../api.js";
import { createComposer } from "../components/composer.js";
import { createButton } from "../components/controls.js";
import { createMessage } from "../components/entry.js";
import { createIcon } from "../components/icons.js";
import { createList } from "../components/list.js";
import { createContainer, createElement, createHint, createRenderer } from "../dom.js";
import { fetchGroup, fetchGroupTitle } from "../groups.js";
import { translate } from "../i18n.js";
import { showMirrorDialog } from "./members.js";

/**
 * @param {string} groupId
 * @returns {View}
 */
export function createConversationView(groupId) {
  const name = createElement("bdi", { class: "truncate" });
  const membersLink = createElement(
    "a",
    {
      class: "button borderless",
      href: `#/members/${groupId}`,
      "aria-label": translate("members"),
    },
    createIcon("people"),
  );
  const notice = createContainer("stack");
  const renderNotice = createRenderer(notice, (/** @type {Group} */ group) => [
    group.state === "member"
      ? createMirrorOffer(group)
      : createElement("p", { class: "notice" }, translate(`group_${group.state}`)),
  ]);
  const messages = createList({
    fetchItems: (itemCount) =>
      fetchList("/v1/timeline", "entries", { group_id: groupId }, itemCount),
    renderItem: createMessage,
    emptyText: translate("emptyConversation"),
    isReversed: true,
  });
  const composer = createComposer({
    placeholder: translate("writeMessage"),
    submitLabel: translate("send"),
    groupId,
  });
  composer.hidden = true;
  const body = createContainer("conversation stack", messages.element, notice);
  composer.addEventListener("reset", () => body.parentElement?.scrollTo(0, 0));

  async function refresh() {
    // Marking comes first, so that a message that arrives in between is shown or stays unread.
    if (!document.hidden) await sendJson("DELETE", `/v1/unread/${groupId}`);
    const [group] = await Promise.all([fetchGroup(groupId), messages.refresh()]);
    name.textContent = await fetchGroupTitle(group);
    composer.hidden = group.state !== "member" || group.role === "mirror";
    renderNotice(group);
  }

  return {
    title: createElement("span", { class: "row" }, name, membersLink),
    parentHash: "#/chats",
    children: [body],
    footer: composer,
    refresh,
  };
}

/** @param {Group} group */
function createMirrorOffer({ group_id, role, mirror_count }) {
  const dismissalKey = `shardfeed.mirror-dismissed.${group_id}`;
  if (role !== "admin" || mirror_count > 0 || localStorage.getItem(dismissalKey)) return null;
  const dismissOffer = () => {
    localStorage.setItem(dismissalKey, "true");
    offer.remove();
  };
  const offer = createContainer(
    "card stack",
    createHint(translate("mirrorOffer")),
    createContainer(
      "row actions",
      createButton(translate("later"), dismissOffer),
      createButton(translate("addMirror"), () => showMirrorDialog(group_id)),
    ),
  );
  return offer;
}
