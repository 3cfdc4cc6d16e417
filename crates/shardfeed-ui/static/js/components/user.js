/** Avatars and names. The start of the user id follows a name that could be another user's. */

import { fetchJson, sendJson } from "../api.js";
import { reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { getLabel, isAmbiguous, selectName, useLabel } from "../labels.js";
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

/** @param {string} userId */
export function renderUserId(userId) {
  return html`<code class="user-id">${userId.slice(0, 8)}</code>`;
}

/** @typedef {{userId: string, name: string | null, groupId?: string}} UserProps `groupId` selects the nickname. */

/** @param {UserProps} props */
function UserAvatar({ userId, name, groupId }) {
  const label = useLabel(userId, groupId);
  return label?.photo
    ? html`<img class="avatar" src=${label.photo} alt="" />`
    : renderAvatar(userId, selectName(label, name));
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {string} [groupId]
 */
export function renderUserAvatar(userId, name, groupId) {
  return html`<${UserAvatar} userId=${userId} name=${name} groupId=${groupId} />`;
}

/** @param {Group & {title: string}} chat */
export function renderChatAvatar({ direct_user_id, group_id, title }) {
  return direct_user_id ? renderUserAvatar(direct_user_id, title) : renderAvatar(group_id, title);
}

/** Shows the start of the id if the name is ambiguous. @param {UserProps} props */
export function AmbiguousId({ userId, name, groupId }) {
  const label = useLabel(userId, groupId);
  return label && isAmbiguous(label, name) && renderUserId(userId);
}

/**
 * Returns the name as text. It has the id unless a fetched label says that it is unambiguous.
 * @param {{user_id: string, name: string | null}} user
 * @param {string} [groupId]
 */
export function formatUser({ user_id, name }, groupId) {
  const label = getLabel(user_id, groupId);
  return formatName(user_id, selectName(label, name), !label || isAmbiguous(label, name));
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {boolean} hasId
 */
export function formatName(userId, name, hasId) {
  // The isolates keep a right-to-left name from reordering the sentence around it.
  const text = `\u2068${name ?? translate("unnamedUser")}\u2069`;
  return hasId ? `${text} (${userId.slice(0, 8)})` : text;
}

/** The name within a line of text. @param {UserProps} props */
export function InlineUser({ userId, name, groupId }) {
  const label = useLabel(userId, groupId);
  return formatName(userId, selectName(label, name), !!label && isAmbiguous(label, name));
}

/** @param {UserProps} props */
function UserName({ userId, name, groupId }) {
  const label = useLabel(userId, groupId);
  return html`
    <div class="row name">
      <strong class="truncate" dir="auto">${selectName(label, name) ?? translate("unnamedUser")}</strong>
      ${label && isAmbiguous(label, name) && renderUserId(userId)}
    </div>
    <${UserBadges} userId=${userId} name=${label?.nickname ?? name} groupId=${groupId} />`;
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {string} [groupId] Selects the nickname, and marks the admins of this group.
 */
export function renderUserName(userId, name, groupId) {
  return html`<${UserName} userId=${userId} name=${name} groupId=${groupId} />`;
}

/**
 * @param {string} userId
 * @param {string | null} name
 * @param {Child} detail
 * @param {string} [groupId]
 */
export function renderUser(userId, name, detail, groupId) {
  return html`${renderUserAvatar(userId, name, groupId)}<div class="grow">${renderUserName(userId, name, groupId)}${detail && renderHint(detail)}</div>`;
}

/**
 * A link to a profile, with the avatar, the name and an optional second line.
 * @param {string} userId
 * @param {string | null} name
 * @param {Child} detail
 * @param {string} [groupId]
 */
export function renderUserLink(userId, name, detail = "", groupId) {
  return html`<a class="row grow" href="#/users/${userId}">${renderUser(userId, name, detail, groupId)}</a>`;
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
