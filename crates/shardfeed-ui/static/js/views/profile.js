/** A user's profile and posts. */

import { sendJson } from "../api.js";
import { showCodeDialog } from "../components/codes.js";
import { FileButton, renderButton, renderField, renderHint } from "../components/controls.js";
import { openDialog, renderCommand, showFormDialog } from "../components/dialog.js";
import { getEntryKey, renderPost } from "../components/entry.js";
import { renderList, useTimeline } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { UserText } from "../components/text.js";
import { renderUserLink } from "../components/user.js";
import { reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { useLabel } from "../labels.js";
import { encodeProfilePhoto } from "../media.js";
import { isOpenedFromChat } from "../navigation.js";
import { sendChange, status, useQuery } from "../session.js";
import { html, useEffect, useState } from "../ui.js";
import { createFollowLink, fetchProfile } from "../users.js";
import { openDirectConversation } from "./chats.js";
import { fetchUserIds } from "./people.js";

/** A character takes up to 3 bytes per UTF-16 unit, and a nickname or remark at most 180 bytes. */
const MAX_ALIAS_LENGTH = 60;

/** @param {string} userId */
function showLink(userId) {
  showCodeDialog(
    translate("shareLink"),
    translate(status.is_relay ? "relayShareHint" : "shareHint"),
    createFollowLink(userId),
  );
}

export function showOwnLink() {
  showLink(status.user_id);
}

/** @param {string} userId */
export function createUnblockCommand(userId) {
  return {
    label: translate("unblock"),
    consequence: translate("unblockHint"),
    action: () => sendChange("DELETE", `/v1/blocks/${userId}`),
  };
}

/** @param {{id: string}} props */
export function ProfileView({ id }) {
  const relation = useQuery(async () => {
    const [follows, blocks, { name }] = await Promise.all([
      fetchUserIds("follows"),
      fetchUserIds("blocks"),
      fetchProfile(id),
    ]);
    return { isFollowed: follows.has(id), isBlocked: blocks.has(id), isUnknown: name === null };
  });
  const posts = useTimeline({ author: id });
  const [isFetching, setFetching] = useState(false);
  const isOwn = id === status.user_id;
  // Asking tells the relay of an interest in this user, who may be a fellow group member.
  const canFetch =
    relation &&
    !relation.isFollowed &&
    !relation.isBlocked &&
    !isOwn &&
    !isFetching &&
    !status.is_relay;
  const fetchUser = () =>
    sendJson("POST", `/v1/profiles/${id}/fetch`).then(() => setFetching(true));
  const fetchesAutomatically = canFetch && relation.isUnknown && !isOpenedFromChat();
  useEffect(
    () => void (fetchesAutomatically && fetchUser().catch(reportError)),
    [fetchesAutomatically],
  );
  const empty = [
    translate("emptyProfile"),
    canFetch && renderButton(translate("fetchPosts"), fetchUser),
  ];
  return html`
    <${Screen} title=${translate("profile")} parentHash="#/people">
      <${ProfileCard} userId=${id}>${relation && !isOwn && renderRelationButtons(id, relation)}<//>
      ${renderList(posts, { getKey: getEntryKey, renderItem: renderPost, empty })}
    <//>`;
}

/** @param {{userId: string, children: Child}} props */
export function ProfileCard({ userId, children }) {
  const profile = useQuery(() => fetchProfile(userId));
  const [label, isOwn] = [useLabel(userId), userId === status.user_id];
  const showRemarkDialog = () => showAliasDialog("remark", `/v1/remarks/${userId}`, label?.remark);
  return (
    profile &&
    html`
    <div class="card stack">
      ${renderUserLink(userId, profile.name, label?.remark && profile.name && translate("ownName", { name: profile.name }))}
      ${profile.about && html`<${UserText} text=${profile.about} />`}
      <div class="row wrap">
        ${children}
        ${isOwn && renderButton(translate("editProfile"), () => showProfileDialog(profile))}
        ${label && !status.is_relay && (isOwn ? renderButton(translate("profilePhoto"), () => showPhotoDialog(label)) : renderButton(translate("setRemark"), showRemarkDialog))}
        ${renderButton(translate("shareLink"), () => showLink(userId))}
      </div>
    </div>`
  );
}

/**
 * @param {string} userId
 * @param {{isFollowed: boolean, isBlocked: boolean}} relation
 */
function renderRelationButtons(userId, { isFollowed, isBlocked }) {
  if (isBlocked) return renderCommand(createUnblockCommand(userId));
  const block = {
    label: translate("block"),
    consequence: translate(status.is_relay ? "relayBlockHint" : "blockHint"),
    action: () => sendChange("PUT", `/v1/blocks/${userId}`, {}),
  };
  const path = `/v1/follows/${userId}`;
  const follow = isFollowed
    ? renderCommand({
        label: translate("unfollow"),
        consequence: translate("unfollowHint"),
        action: () => sendChange("DELETE", path),
      })
    : renderButton(translate("follow"), () => sendChange("PUT", path, {}), "primary");
  return [
    !status.is_relay && [
      follow,
      renderButton(translate("sendMessage"), () => openDirectConversation(userId)),
    ],
    renderCommand(block, "danger"),
  ];
}

/** @param {Profile} profile */
function showProfileDialog(profile) {
  const body = html`
    ${renderField(translate("yourName"), "name", { defaultValue: profile.name ?? "", maxlength: 60 })}
    <label>${translate("about")}<textarea name="about" maxlength="500" defaultValue=${profile.about ?? ""} /></label>
    ${renderHint(translate("profileHint"))}`;
  // An unchanged field is not sent, because another device may hold a newer value.
  showFormDialog(translate("editProfile"), translate("save"), body, ({ name, about }) =>
    sendChange("PATCH", "/v1/profile", {
      name: name === (profile.name ?? "") ? undefined : name,
      about: about.replaceAll("\r\n", "\n") === (profile.about ?? "") ? undefined : about,
    }),
  );
}

/**
 * @param {"nickname" | "remark"} kind
 * @param {string} path
 * @param {string | null | undefined} value
 */
export function showAliasDialog(kind, path, value) {
  const attributes = { required: false, maxlength: MAX_ALIAS_LENGTH, defaultValue: value ?? "" };
  const body = [
    renderField(translate(kind), "name", attributes),
    renderHint(translate(`${kind}Hint`)),
  ];
  showFormDialog(translate(kind), translate("save"), body, (body) => sendChange("PUT", path, body));
}

/** @param {UserLabel} label */
function showPhotoDialog({ photo }) {
  const path = "/v1/profile/photo";
  openDialog(translate("profilePhoto"), (close) => {
    const setPhoto = async (/** @type {File[]} */ [file]) => {
      await sendChange("PUT", path, { data: await encodeProfilePhoto(file) });
      close();
    };
    return html`
      ${renderHint(translate("profilePhotoHint"))}
      <${FileButton} label=${translate("choosePhoto")} accept="image/*" handleFiles=${setPhoto} />
      ${photo && renderButton(translate("removePhoto"), () => sendChange("DELETE", path).then(close), "danger")}
      ${renderButton(translate("cancel"), close, "borderless")}`;
  });
}
