/** A user's profile and posts. */

import { fetchList } from "../api.js";
import { createCodeDisplay } from "../components/codes.js";
import { createButton, createField } from "../components/controls.js";
import { createConfirmButton, showDialog, showFormDialog } from "../components/dialog.js";
import { createPostList } from "../components/entry.js";
import { createUserLink } from "../components/user.js";
import { createContainer, createElement, createHint, createRenderer } from "../dom.js";
import { translate } from "../i18n.js";
import { sendChange, status } from "../session.js";
import { createFollowLink, fetchProfile } from "../users.js";
import { openDirectConversation } from "./chats.js";

/** @typedef {import("../users.js").Profile} Profile */

/**
 * @param {string} userId
 * @returns {View}
 */
export function createProfileView(userId) {
  const header = createProfileHeader(userId);
  const posts = createPostList({ author: userId }, translate("emptyProfile"));
  return {
    title: translate("profile"),
    parentHash: "#/people",
    children: [header.element, posts.element],
    refresh: () => Promise.all([header.refresh(), posts.refresh()]),
  };
}

/** @param {string} userId */
export function createProfileHeader(userId) {
  /** @param {"follows" | "blocks"} key */
  const isListed = async (key) =>
    (await fetchList(`/v1/${key}`, key)).items.some((item) => item.user_id === userId);
  const showLink = () =>
    showDialog(
      translate("shareLink"),
      createHint(translate("shareHint")),
      createCodeDisplay(createFollowLink(userId)),
    );
  const element = createContainer("card stack");
  const render = createRenderer(
    element,
    (/** @type {[Profile, boolean, boolean]} */ [profile, isFollowed, isBlocked]) => [
      createUserLink(userId, profile.name),
      profile.about && createElement("p", { class: "text", dir: "auto" }, profile.about),
      createContainer(
        "row wrap",
        ...(userId === status.user_id
          ? [createButton(translate("editProfile"), () => showProfileDialog(profile))]
          : createRelationButtons(userId, isFollowed, isBlocked)),
        createButton(translate("shareLink"), showLink),
      ),
    ],
  );
  return {
    element,
    refresh: () =>
      Promise.all([fetchProfile(userId), isListed("follows"), isListed("blocks")]).then(render),
  };
}

/**
 * @param {string} userId
 * @param {boolean} isFollowed
 * @param {boolean} isBlocked
 */
function createRelationButtons(userId, isFollowed, isBlocked) {
  if (isBlocked)
    return [createButton(translate("unblock"), () => sendChange("DELETE", `/v1/blocks/${userId}`))];
  return [
    isFollowed
      ? createButton(translate("unfollow"), () => sendChange("DELETE", `/v1/follows/${userId}`))
      : createButton(
          translate("follow"),
          () => sendChange("PUT", `/v1/follows/${userId}`, {}),
          "primary",
        ),
    createButton(translate("message"), () => openDirectConversation(userId)),
    createConfirmButton(translate("block"), translate("blockHint"), () =>
      sendChange("PUT", `/v1/blocks/${userId}`, {}),
    ),
  ];
}

/** @param {Profile} profile */
function showProfileDialog(profile) {
  const name = createField(translate("yourName"), { value: profile.name, maxlength: "60" });
  const about = createElement("textarea", { maxlength: "500" }, profile.about);
  const children = [
    name.element,
    createElement("label", {}, translate("about"), about),
    createHint(translate("profileHint")),
  ];
  showFormDialog(translate("editProfile"), translate("save"), children, () =>
    sendChange("POST", "/v1/entries", {
      purpose: "profile",
      content: { name: name.input.value.trim(), about: about.value.trim() },
    }),
  );
}
