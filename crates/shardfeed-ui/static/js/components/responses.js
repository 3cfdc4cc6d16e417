/** Polls, sign-up lists, and the lists of who has responded to a message. */

import { fetchList, sendRequest } from "../api.js";
import { translate } from "../i18n.js";
import { sendChange, useQuery } from "../session.js";
import { html } from "../ui.js";
import { Button, renderButton, renderField, renderHint } from "./controls.js";
import { showDialog, showFormDialog } from "./dialog.js";
import { saveBlob } from "./download.js";
import { renderUserName } from "./user.js";

/** A character takes up to 3 bytes per UTF-16 unit, and a note at most 600 bytes. */
const MAX_NOTE_LENGTH = 200;

/** @typedef {"reactions" | "votes" | "signUps" | "confirmations"} ResponseKind */

/**
 * @param {Entry} entry
 * @param {string} resource
 */
export function getMessagePath({ entry_id }, resource) {
  return `/v1/messages/${entry_id}/${resource}`;
}

/**
 * @param {Entry} entry
 * @param {Poll} poll
 * @param {boolean} isEnabled
 */
export function renderPoll(entry, { options, is_multiple_choice, voter_count }, isEnabled) {
  /** @param {number} toggledIndex */
  const toggleOption = (toggledIndex) => {
    const option_indexes = [...options.keys()].filter((index) =>
      index === toggledIndex ? !options[index].is_own : is_multiple_choice && options[index].is_own,
    );
    return sendChange("PUT", getMessagePath(entry, "vote"), { option_indexes });
  };
  return html`
    ${renderHint(translate(is_multiple_choice ? "pollMultiple" : "pollSingle"))}
    ${options.map(
      ({ text, vote_count, is_own }, index) => html`
        <${Button} class="poll-option" aria-pressed=${is_own} disabled=${!isEnabled} action=${() => toggleOption(index)}
          style=${{ "--share": `${(100 * vote_count) / Math.max(voter_count, 1)}%` }}>
          <bdi class="grow">${text}</bdi><span class="fixed">${is_own && "✓ "}${vote_count}</span>
        <//>`,
    )}
    ${renderButton(translate("voterCount", { count: voter_count }), () => showResponses(entry, "votes"), "link")}`;
}

/**
 * @param {Entry} entry
 * @param {SignUp} signUp
 * @param {boolean} isEnabled
 */
export function renderSignUp(entry, { row_count, own_note }, isEnabled) {
  const path = getMessagePath(entry, "sign-up");
  const label = translate(own_note === null ? "signUp" : "changeSignUp");
  const attributes = { required: false, maxlength: MAX_NOTE_LENGTH, defaultValue: own_note ?? "" };
  const showNoteDialog = () =>
    showFormDialog(label, label, renderField(translate("signUpNote"), "note", attributes), (body) =>
      sendChange("PUT", path, body),
    );
  return html`
    ${renderButton(translate("signUpCount", { count: row_count }), () => showResponses(entry, "signUps"), "link")}
    ${own_note !== null && html`<p class="muted">✓ ${translate("signedUp")} <bdi>${own_note}</bdi></p>`}
    ${
      isEnabled &&
      html`
      <div class="row wrap">
        ${renderButton(label, showNoteDialog, own_note === null ? "primary" : "")}
        ${own_note !== null && renderButton(translate("withdrawSignUp"), () => sendChange("DELETE", path))}
      </div>`
    }`;
}

/**
 * Returns what is shown beside a user in a list of `kind`, or `null` if the user is not in it.
 * @param {MemberResponse} response
 * @param {Entry} entry
 * @param {ResponseKind} kind
 */
function describeResponse({ emoji, option_indexes, note, is_confirmed }, { poll }, kind) {
  if (kind === "reactions") return emoji;
  if (kind === "signUps") return note;
  if (kind === "confirmations") return is_confirmed ? "" : null;
  const texts = option_indexes.map((index) => poll?.options[index]?.text);
  return texts.length > 0 ? texts.join(" · ") : null;
}

/**
 * @param {{user_id: string, name: string | null, detail?: string | null}[]} rows
 * @param {Entry} entry
 */
function renderUserRows(rows, { group_id }) {
  const items = rows.map(
    ({ user_id, name, detail }) =>
      html`<li key=${user_id}>${renderUserName(user_id, name, group_id ?? undefined)}${detail && html`<p dir="auto">${detail}</p>`}</li>`,
  );
  return rows.length > 0
    ? html`<ol class="responses">${items}</ol>`
    : renderHint(translate("nobody"));
}

/** @param {{entry: Entry, kind: ResponseKind}} props */
function ResponseList({ entry, kind }) {
  const lists = useQuery(async () => {
    /** @type {[Page<MemberResponse>, Page<Member> | null]} */
    const [responses, members] = await Promise.all([
      fetchList(getMessagePath(entry, "responses"), "responses"),
      kind === "confirmations"
        ? fetchList(`/v1/groups/${entry.group_id}/members`, "members")
        : null,
    ]);
    const rows = responses.items
      .map((response) => ({ ...response, detail: describeResponse(response, entry, kind) }))
      .filter(({ detail }) => detail !== null);
    const excludedIds = new Set([entry.author, ...rows.map((row) => row.user_id)]);
    const isPending = (/** @type {Member} */ { user_id, role, is_invited }) =>
      role !== "mirror" && !is_invited && !excludedIds.has(user_id);
    return { rows, pendingMembers: members?.items.filter(isPending) };
  });
  return (
    lists && [
      renderUserRows(lists.rows, entry),
      lists.pendingMembers &&
        html`<h3>${translate("notConfirmed")}</h3>${renderUserRows(lists.pendingMembers, entry)}`,
    ]
  );
}

/**
 * @param {Entry} entry
 * @param {ResponseKind} kind
 */
export function showResponses(entry, kind) {
  const exportCsv = async () => {
    const response = await sendRequest("GET", getMessagePath(entry, "csv"));
    saveBlob(await response.blob(), `${translate(`responses_${kind}`)}.csv`);
  };
  // The export of a poll or a sign-up list has its votes or rows.
  const canExport = kind === "confirmations" ? !entry.poll && !entry.sign_up : kind !== "reactions";
  showDialog(
    translate(`responses_${kind}`),
    html`<${ResponseList} entry=${entry} kind=${kind} />`,
    canExport && renderButton(translate("exportCsv"), exportCsv),
  );
}
