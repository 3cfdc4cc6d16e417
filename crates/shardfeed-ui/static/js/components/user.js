/** Avatars and names. Names are not unique, so the start of the user id is always shown too. */

import { fetchJson, sendJson } from "../api.js";
import { reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { html, useEffect, useState } from "../ui.js";
import { fetchProfile, fetchUsers, findUserId } from "../users.js";
import { UserBadges } from "./badges.js";
import { CodeField } from "./codes.js";
import { Form, renderButton, renderHint } from "./controls.js";
import { openDialog } from "./dialog.js";

/**
 * @param {string} id A user or group id, which determines the colour.
 * @param {string | null} name
 */
export function renderAvatar(id, name) {
  const [initial] = name || "?";
  const style = { "--hue": String(Number.parseInt(id.slice(0, 4), 16) % 360) };
  return html`<span class="avatar" aria-hidden="true" style=${style}>${initial.toUpperCase()}</span>`;
}

/** @param {string | null | undefined} userId */
export function renderUserId(userId) {
  return userId && html`<code class="user-id">${userId.slice(0, 8)}</code>`;
}

/** @param {{user_id: string, name: string | null}} user */
export function formatUser({ user_id, name }) {
  // The isolates keep a right-to-left name from reordering the sentence around it.
  return `\u2068${name ?? translate("unnamedUser")}\u2069 (${user_id.slice(0, 8)})`;
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {string} [groupId] Marks the admins of this group.
 */
export function renderUserName(userId, name, groupId) {
  return html`
    <div class="row name">
      <strong class="truncate" dir="auto">${name ?? translate("unnamedUser")}</strong>
      ${renderUserId(userId)}
    </div>
    <${UserBadges} userId=${userId} name=${name} groupId=${groupId} />`;
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {Child} detail
 */
function renderUser(userId, name, detail) {
  return html`${renderAvatar(userId, name)}<div class="grow">${renderUserName(userId, name)}${detail && renderHint(detail)}</div>`;
}

/**
 * A link to a profile, with the avatar, the name and an optional second line.
 * @param {string} userId
 * @param {string | null} name
 * @param {Child} detail
 */
export function renderUserLink(userId, name, detail = "") {
  return html`<a class="row grow" href="#/users/${userId}">${renderUser(userId, name, detail)}</a>`;
}

/**
 * Finds people by link, id or name. A link or id is not sent to the relay.
 * @param {string} text
 * @returns {Promise<PeopleList>}
 */
export async function searchPeople(text) {
  const userId = findUserId(text);
  if (userId) return { people: [await fetchProfile(userId)], includes_relay: true };
  return fetchJson("/v1/people", { q: text });
}

/**
 * A form that searches for people. It lists the result of `fetchInitial` until the first search.
 * @param {object} props
 * @param {{text: string, result?: PeopleList}} props.state Is updated with each search.
 * @param {() => Promise<PeopleList>} props.fetchInitial
 * @param {(person: Person) => Child} props.renderPerson
 * @param {(userId: string) => void} [props.handleLink] Handles a link or id instead of listing it.
 */
export function PeopleSearch({ state, fetchInitial, renderPerson, handleLink }) {
  const [result, setResult] = useState(state.result);
  /** @param {string} text */
  async function runSearch(text) {
    const userId = findUserId(text);
    if (userId && handleLink) return handleLink(userId);
    state.text = text;
    const found = await (text ? searchPeople(text) : fetchInitial());
    if (state.text !== text) return;
    state.result = found;
    setResult(found);
  }
  useEffect(() => void (state.text || runSearch("").catch(reportError)), []);
  return html`
    <${Form} isInline submitLabel=${translate("search")} handleSubmit=${(/** @type {{text: string}} */ { text }) => runSearch(text)}>
      <${CodeField} label=${translate("findPeople")} name="text" type="search" required=${false} defaultValue=${state.text} />
    <//>
    ${result && !result.includes_relay && state.text && renderHint(translate("searchedWithoutRelay"))}
    ${result?.people.length === 0 && state.text && html`<p class="empty">${translate("emptyPeople")}</p>`}
    ${result?.people.map(renderPerson)}`;
}

/**
 * Asks for a user: a followed one, or one found by name, link or QR code.
 * @param {string} title
 * @param {(userId: string) => unknown} handleUser
 */
export function showUserDialog(title, handleUser) {
  const fetchFollows = async () => ({
    people: (await fetchUsers("/v1/follows", "follows")).items,
    includes_relay: true,
  });
  openDialog(title, (close) => {
    /** @param {Person} person */
    const renderPerson = ({ user_id, name, about, is_followed, shares_group }) => {
      const selectUser = async () => {
        // A name from the relay is not stored. Fetching a fellow member would reveal the relation.
        if (is_followed === false && !shares_group)
          await sendJson("POST", `/v1/profiles/${user_id}/fetch`).catch(() => {});
        await handleUser(user_id);
        close();
      };
      return renderButton(renderUser(user_id, name, about), selectUser, "choice");
    };
    return html`
      <${PeopleSearch} state=${{ text: "" }} fetchInitial=${fetchFollows} renderPerson=${renderPerson} />
      ${renderButton(translate("cancel"), close, "borderless")}`;
  });
}
