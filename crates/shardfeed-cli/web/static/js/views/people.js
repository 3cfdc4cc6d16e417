/** The lists of followed and blocked users. */

import { fetchList } from "../api.js";
import { createCodeField } from "../components/codes.js";
import { createForm } from "../components/controls.js";
import { createList } from "../components/list.js";
import { createUserLink } from "../components/user.js";
import { createContainer, createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { sendChange } from "../session.js";
import { addProfiles, parseUserId } from "../users.js";

/** @returns {View} */
export function createPeopleView() {
  const field = createCodeField(translate("userLink"));
  const { form, submitButton } = createForm(
    translate("follow"),
    async () => {
      await sendChange("PUT", `/v1/follows/${parseUserId(field.input.value)}`, {});
      form.reset();
    },
    "card stack",
  );
  form.append(field.element, submitButton);
  const follows = createUserList("follows", translate("emptyFollows"));
  return {
    title: translate("people"),
    children: [form, createElement("h2", {}, translate("following")), follows.element],
    refresh: follows.refresh,
  };
}

/** @returns {View} */
export function createBlocksView() {
  const { element, refresh } = createUserList("blocks", translate("emptyBlocks"));
  return {
    title: translate("blockedUsers"),
    parentHash: "#/settings",
    children: [element],
    refresh,
  };
}

/**
 * @param {"follows" | "blocks"} key
 * @param {string} emptyText
 */
function createUserList(key, emptyText) {
  return createList({
    fetchItems: (itemCount) => fetchList(`/v1/${key}`, key, {}, itemCount).then(addProfiles),
    renderItem: (user) => createContainer("card", createUserLink(user.user_id, user.name)),
    emptyText,
  });
}
