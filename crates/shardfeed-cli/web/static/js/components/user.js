/** Avatars and names. Names are not unique, so the start of the user id is always shown too. */

import { fetchList } from "../api.js";
import { createContainer, createElement, createHint } from "../dom.js";
import { language, translate } from "../i18n.js";
import { addProfiles, parseUserId } from "../users.js";
import { createCodeField } from "./codes.js";
import { showFormDialog } from "./dialog.js";

/**
 * @param {string} id A user or group id, which determines the colour.
 * @param {string} name
 */
export function createAvatar(id, name) {
  const [initial] = name.trim() || id;
  const avatar = createElement(
    "span",
    { class: "avatar", "aria-hidden": "true" },
    initial.toUpperCase(),
  );
  avatar.style.setProperty("--hue", String(Number.parseInt(id.slice(0, 4), 16) % 360));
  return avatar;
}

/**
 * @param {string} userId
 * @param {string} name
 */
export function createUserName(userId, name) {
  return createContainer(
    "row",
    createElement(
      "strong",
      { class: "truncate", dir: "auto" },
      name.trim() || translate("unnamedUser"),
    ),
    createElement("code", { class: "muted user-id" }, userId.slice(0, 8)),
  );
}

/**
 * Creates a link to a profile, with the avatar, the name and an optional second line.
 * @param {string} userId
 * @param {string} name
 */
export function createUserLink(userId, name, detail = "") {
  return createElement(
    "a",
    { class: "row grow", href: `#/users/${userId}` },
    createAvatar(userId, name),
    createContainer("grow", createUserName(userId, name), detail && createHint(detail)),
  );
}

/**
 * Asks for a user, who is either selected among the follows or given by link or id.
 * @param {string} label The dialog's title and the label of its submit button.
 * @param {(userId: string) => unknown} handleUser
 */
export async function showUserDialog(label, handleUser, hint = "") {
  const field = createCodeField(translate("userLink"));
  const follows = (await fetchList("/v1/follows", "follows").then(addProfiles)).items;
  const options = follows
    .sort((left, right) => left.name.localeCompare(right.name, language))
    .map(({ user_id, name }) =>
      createElement("option", { value: user_id }, `${name} (${user_id.slice(0, 8)})`),
    );
  const select = createElement("select", {}, createElement("option", { value: "" }), ...options);
  select.addEventListener("change", () => {
    field.input.value = select.value;
  });
  const children = [
    hint && createHint(hint),
    follows.length > 0 && createElement("label", {}, translate("following"), select),
    field.element,
  ];
  showFormDialog(label, label, children, () => handleUser(parseUserId(field.input.value)));
}
