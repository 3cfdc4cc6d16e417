/** Finding people, and the lists of followed and blocked users. */

import { fetchList } from "../api.js";
import { renderButton, renderLink } from "../components/controls.js";
import { renderCommand } from "../components/dialog.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { PeopleSearch, renderUserLink, searchPeople } from "../components/user.js";
import { translate } from "../i18n.js";
import { getViewState } from "../navigation.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { fetchUsers } from "../users.js";
import { createUnblockCommand, showOwnLink } from "./profile.js";

/**
 * @param {"follows" | "blocks"} key
 * @returns {Promise<Set<string>>}
 */
export async function fetchUserIds(key) {
  return new Set((await fetchList(`/v1/${key}`, key)).items.map((item) => item.user_id));
}

/** @param {string} userId */
function openProfile(userId) {
  location.hash = `#/users/${userId}`;
}

export function PeopleView() {
  const follows = useQuery(() => fetchUserIds("follows"));
  /** @param {Person} person */
  const renderPerson = ({ user_id, name, about, shares_group }) => {
    const followButton = follows?.has(user_id)
      ? html`<span class="tag synced">${translate("followed")}</span>`
      : renderButton(
          translate("follow"),
          () => sendChange("PUT", `/v1/follows/${user_id}`, {}),
          "primary",
        );
    return html`
      <div class="card row" key=${user_id} data-key=${user_id}>
        ${renderUserLink(user_id, name, shares_group ? translate("sharesGroup") : about)}
        ${follows && followButton}
      </div>`;
  };
  return html`
    <${Screen} title=${translate("people")}>
      <div class="row wrap">
        ${renderLink(translate("followingCount", { count: follows?.size ?? 0 }), "#/follows")}
        ${renderButton(translate("myCode"), showOwnLink)}
      </div>
      <${PeopleSearch} state=${getViewState("people", { text: "" })} fetchInitial=${() => searchPeople("")} renderPerson=${renderPerson} handleLink=${openProfile} />
    <//>`;
}

/**
 * @param {"follows" | "blocks"} key
 * @param {string} empty
 * @param {(userId: string) => Child} renderAction
 */
function useUserList(key, empty, renderAction) {
  /** @type {import("../components/list.js").ListWindow<Profile>} */
  const list = useList(key, (count) => fetchUsers(`/v1/${key}`, key, count));
  /** @param {Profile} user */
  const renderItem = ({ user_id, name }) =>
    html`<div class="card row">${renderUserLink(user_id, name)}${renderAction(user_id)}</div>`;
  return renderList(list, { getKey: (user) => user.user_id, renderItem, empty });
}

export function FollowsView() {
  const list = useUserList("follows", translate("emptyFollows"), () => null);
  return html`<${Screen} title=${translate("following")} parentHash="#/people">${list}<//>`;
}

export function BlocksView() {
  const list = useUserList("blocks", translate("emptyBlocks"), (userId) =>
    renderCommand(createUnblockCommand(userId)),
  );
  return html`<${Screen} title=${translate("blockedUsers")} parentHash="#/settings">${list}<//>`;
}
