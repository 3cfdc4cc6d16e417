/** The composer of a chat: it adds quotes, mentions, polls and sign-up lists. */

import { createRandomId, fetchJson, fetchList, ignoreNotFound, publishEntry } from "../api.js";
import { summarizeEntry } from "../content.js";
import { getChatScope, getDraft, useDraft } from "../drafts.js";
import { InputError, reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { getLabelScope } from "../labels.js";
import { matchesName } from "../name-search.js";
import { refreshQueries, status, useQuery } from "../session.js";
import { html, useState } from "../ui.js";
import { Composer } from "./composer.js";
import {
  renderButton,
  renderCheckbox,
  renderField,
  renderIconButton,
  renderSearchField,
} from "./controls.js";
import { openDialog, showFormDialog, showMenu } from "./dialog.js";
import { InlineUser, renderUser } from "./user.js";

const MAX_POLL_OPTION_COUNT = 20;
const MAX_LISTED_MEMBER_COUNT = 50;
const EVERYONE = "everyone";
/** An at sign at the end of the text, unless it continues an email address. */
const MENTION_START = /(?<![\w.])[@＠]$/;

function focusText() {
  /** @type {HTMLElement | null} */ (document.querySelector(".composer textarea"))?.focus();
}

/**
 * @param {Group} chat
 * @param {Entry} entry
 */
export function quoteMessage(chat, entry) {
  getDraft(getChatScope(chat)).setQuotedId(entry.entry_id);
  focusText();
}

/**
 * @param {Group} chat
 * @param {{user_id: string, name: string | null}} user `name` becomes part of the message, so it is no remark.
 */
export function mentionUser(chat, { user_id, name }) {
  const [draft, label] = [getDraft(getChatScope(chat)), `@${name ?? user_id.slice(0, 8)}`];
  // A mention that the user has deleted must not return with that of a namesake.
  const others = draft.mentions.filter(
    ([id, other]) => id !== user_id && hasLabel(draft.text, other),
  );
  draft.setText(`${draft.text.replace(MENTION_START, "")}${label} `, {
    ".mentions": JSON.stringify([...others, [user_id, label]]),
  });
  focusText();
}

/**
 * Whether `text` has the mention `label`, and not only a longer name that starts with it.
 * @param {string} text
 * @param {string} label
 */
function hasLabel(text, label) {
  return text
    .split(label)
    .slice(1)
    .some((rest) => !/^[\p{L}\p{N}]/u.test(rest));
}

/**
 * Returns the fields of the message in `draft`. A mention whose label the user has deleted is omitted.
 * @param {ReturnType<typeof getDraft>} draft
 */
function buildReferenceFields({ quotedId, mentions: labels, text }) {
  const ids = labels.filter(([, label]) => hasLabel(text, label)).map(([id]) => id);
  const mentions = ids.filter((id) => id !== EVERYONE);
  return {
    ...(quotedId && { reply_to: quotedId }),
    ...(mentions.length > 0 && { mentions }),
    ...(ids.includes(EVERYONE) && { mentions_everyone: true }),
  };
}

/** @typedef {Pick<Member, "user_id" | "name"> & Partial<Member>} Candidate */

/** @param {{users: Candidate[], groupId: string, selectUser: (user: Candidate) => void}} props */
function MemberPicker({ users, groupId, selectUser }) {
  const [text, setText] = useState("");
  const matches = users.filter((user) => matchesName(text, user.name, user.nickname, user.remark));
  return html`
    ${renderSearchField(translate("searchMembers"), text, setText)}
    ${matches.slice(0, MAX_LISTED_MEMBER_COUNT).map((user) => {
      const { user_id, name } = user;
      const label = user_id === EVERYONE ? `@${name}` : renderUser(user_id, name, "", groupId);
      return renderButton(label, () => selectUser(user), "choice");
    })}`;
}

/** @param {Group} chat */
async function showMentionDialog(chat) {
  const { group_id, role } = chat;
  /** @type {Page<Member>} */
  const { items } = await fetchList(`/v1/groups/${group_id}/members`, "members");
  const users = [
    ...(role === "admin" ? [{ user_id: EVERYONE, name: translate("everyone") }] : []),
    ...items.filter((member) => member.role !== "mirror" && member.user_id !== status.user_id),
  ];
  openDialog(translate("mention"), (close) => {
    const selectUser = (/** @type {Candidate} */ { user_id, nickname, name }) => {
      close();
      mentionUser(chat, { user_id, name: nickname ?? name });
    };
    return [
      html`<${MemberPicker} users=${users} groupId=${group_id} selectUser=${selectUser} />`,
      renderButton(translate("cancel"), close, "borderless"),
    ];
  });
}

/** @param {Record<string, string>} values */
function buildPollContent({ text, options: lines, is_multiple_choice }) {
  const options = [...new Set(lines.split("\n").map((line) => line.trim()))].filter(Boolean);
  if (options.length < 2 || options.length > MAX_POLL_OPTION_COUNT)
    throw new InputError("errorPollOptions", { count: MAX_POLL_OPTION_COUNT });
  return { text, poll: { options, is_multiple_choice: Boolean(is_multiple_choice) } };
}

/** @param {{chat: Group, handleSent: () => void}} props */
export function ChatComposer({ chat, handleSent }) {
  const draft = useDraft(getChatScope(chat));
  /**
   * @param {string} label
   * @param {Child} fields
   * @param {(values: Record<string, string>) => object} buildContent
   */
  const createCommand = (label, fields, buildContent, idempotencyKey = createRandomId()) => ({
    label,
    action: () =>
      showFormDialog(label, translate("send"), fields, async (values) => {
        const entry = { group_id: chat.group_id, content: buildContent(values) };
        await publishEntry(entry, idempotencyKey);
        refreshQueries();
        handleSent();
      }),
  });
  const pollFields = () => [
    renderField(translate("pollQuestion"), "text"),
    html`<label>${translate("pollOptions")}<textarea name="options" rows="4" dir="auto" required /></label>`,
    renderCheckbox(translate("pollAllowMultiple"), { name: "is_multiple_choice" }),
  ];
  const showTools = () =>
    showMenu(translate("chatTools"), [
      !chat.direct_user_id && {
        label: translate("mention"),
        action: () => showMentionDialog(chat),
      },
      createCommand(translate("newPoll"), pollFields(), buildPollContent),
      createCommand(
        translate("newSignUp"),
        renderField(translate("signUpTitle"), "text"),
        ({ text }) => ({
          text,
          is_sign_up_list: true,
        }),
      ),
    ]);
  /**
   * @param {string | null} typed
   * @param {string} text
   */
  const offerMention = (typed, text) => {
    if (!chat.direct_user_id && typed === text.at(-1) && MENTION_START.test(text))
      showMentionDialog(chat).catch(reportError);
  };
  return html`
    ${draft.quotedId && html`<${DraftQuote} key=${draft.quotedId} chat=${chat} entryId=${draft.quotedId} remove=${() => draft.setQuotedId(null)} />`}
    <${Composer} scope=${draft.scope} groupId=${chat.group_id} placeholder=${translate("writeMessage")} submitLabel=${translate("send")}
      extraContent=${() => buildReferenceFields(draft)}
      tools=${renderIconButton("add", translate("chatTools"), showTools)} handleTyping=${offerMention} handleSent=${handleSent} />`;
}

/**
 * A draft holds only the id of its quote, so it follows an edit or a deletion.
 * @param {{chat: Group, entryId: string, remove: () => unknown}} props
 */
function DraftQuote({ chat, entryId, remove }) {
  /** @type {Entry | null | undefined} */
  const entry = useQuery(() => fetchJson(`/v1/entries/${entryId}`).catch(ignoreNotFound));
  const summary = entry
    ? html`<${InlineUser} userId=${entry.author} name=${entry.author_name} groupId=${getLabelScope(chat)} />: <bdi>${summarizeEntry(entry)}</bdi>`
    : entry === null && translate("quote_hidden");
  return html`
    <div class="row quoting">
      <p class="grow truncate quote muted">${summary}</p>
      ${renderIconButton("close", translate("removeQuote"), remove)}
    </div>`;
}
