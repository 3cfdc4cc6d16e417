/** The composer of a chat: it adds quotes, mentions, polls and sign-up lists. */

import { createRandomId, fetchList, publishEntry } from "../api.js";
import { summarizeEntry } from "../content.js";
import { getChatScope, getDraft } from "../drafts.js";
import { InputError, reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { refreshQueries, status } from "../session.js";
import { html, useState } from "../ui.js";
import { Composer } from "./composer.js";
import { renderButton, renderCheckbox, renderField, renderIconButton } from "./controls.js";
import { openDialog, showFormDialog, showMenu } from "./dialog.js";
import { formatUser, renderAvatar, renderUserName } from "./user.js";

const MAX_POLL_OPTION_COUNT = 20;
const MAX_LISTED_MEMBER_COUNT = 50;
const EVERYONE = "everyone";
/** An at sign at the end of the text, unless it continues an email address. */
const MENTION_START = /(?<![\w.])[@＠]$/;

/**
 * What a draft refers to. `labels` maps a user id or `EVERYONE` to its mention in the text.
 * @typedef {{quotedEntry: Entry | null, labels: Map<string, string>}} References
 */

/** By the scope of the draft. @type {Map<string, References>} */
const draftReferences = new Map();

/**
 * Returns the references of the draft of `chat`, and the functions that change them.
 * @param {Group} chat
 */
export function useReferences(chat) {
  const scope = getChatScope(chat);
  const [, setRevision] = useState(0);
  const references = draftReferences.get(scope) ?? { quotedEntry: null, labels: new Map() };
  draftReferences.set(scope, references);
  const focusText = () =>
    /** @type {HTMLElement | null} */ (document.querySelector(".composer textarea"))?.focus();
  return {
    references,
    /** @param {Entry | null} entry */
    quoteMessage(entry) {
      references.quotedEntry = entry;
      setRevision((revision) => revision + 1);
      if (entry) focusText();
    },
    /** @param {{user_id: string, name: string | null}} user */
    mentionUser({ user_id, name }) {
      const [draft, label] = [getDraft(scope), `@${name ?? user_id.slice(0, 8)}`];
      // A mention that the user has deleted must not return with that of a namesake.
      for (const [id, other] of references.labels)
        if (!hasLabel(draft.text, other)) references.labels.delete(id);
      references.labels.set(user_id, label);
      draft.setText(`${draft.text.replace(MENTION_START, "")}${label} `);
      focusText();
    },
  };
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
 * Returns the fields of a message with `text`. A mention whose label the user has deleted is omitted.
 * @param {References} references
 * @param {string} text
 */
function buildReferenceFields({ quotedEntry, labels }, text) {
  const ids = [...labels].filter(([, label]) => hasLabel(text, label)).map(([id]) => id);
  const mentions = ids.filter((id) => id !== EVERYONE);
  return {
    ...(quotedEntry && { reply_to: quotedEntry.entry_id }),
    ...(mentions.length > 0 && { mentions }),
    ...(ids.includes(EVERYONE) && { mentions_everyone: true }),
  };
}

/** @param {{users: {user_id: string, name: string | null}[], selectUser: (user: any) => void}} props */
function MemberPicker({ users, selectUser }) {
  const [text, setText] = useState("");
  const matches = users.filter(({ name }) => (name ?? "").toLowerCase().includes(text));
  /** @param {{currentTarget: HTMLInputElement}} event */
  const handleInput = (event) => setText(event.currentTarget.value.trim().toLowerCase());
  return html`
    <input type="search" aria-label=${translate("filterByName")} placeholder=${translate("filterByName")} onInput=${handleInput} />
    ${matches.slice(0, MAX_LISTED_MEMBER_COUNT).map((user) => {
      const { user_id, name } = user;
      const label =
        user_id === EVERYONE
          ? `@${name}`
          : [renderAvatar(user_id, name), renderUserName(user_id, name)];
      return renderButton(label, () => selectUser(user), "choice");
    })}`;
}

/**
 * @param {Group} chat
 * @param {ReturnType<typeof useReferences>["mentionUser"]} mentionUser
 */
async function showMentionDialog({ group_id, role }, mentionUser) {
  /** @type {Page<Member>} */
  const { items } = await fetchList(`/v1/groups/${group_id}/members`, "members");
  const users = [
    ...(role === "admin" ? [{ user_id: EVERYONE, name: translate("everyone") }] : []),
    ...items.filter((member) => member.role !== "mirror" && member.user_id !== status.user_id),
  ];
  openDialog(translate("mention"), (close) => {
    const selectUser = (/** @type {Member} */ user) => {
      close();
      mentionUser(user);
    };
    return [
      html`<${MemberPicker} users=${users} selectUser=${selectUser} />`,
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

/** @param {{chat: Group, editor: ReturnType<typeof useReferences>, handleSent: () => void}} props */
export function ChatComposer({ chat, editor, handleSent }) {
  const { references, quoteMessage, mentionUser } = editor;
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
        action: () => showMentionDialog(chat, mentionUser),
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
      showMentionDialog(chat, mentionUser).catch(reportError);
  };
  const { quotedEntry } = references;
  /** A message that the user has quoted while this one was sent keeps its quote. */
  const finishMessage = () => {
    if (references.quotedEntry === quotedEntry) quoteMessage(null);
    if (!getDraft(getChatScope(chat)).text) references.labels.clear();
    handleSent();
  };
  return html`
    ${
      quotedEntry &&
      html`
      <div class="row quoting">
        <p class="grow truncate quote muted">
          ${formatUser({ user_id: quotedEntry.author, name: quotedEntry.author_name })}: <bdi>${summarizeEntry(quotedEntry)}</bdi>
        </p>
        ${renderIconButton("close", translate("removeQuote"), () => quoteMessage(null))}
      </div>`
    }
    <${Composer} scope=${getChatScope(chat)} groupId=${chat.group_id} placeholder=${translate("writeMessage")} submitLabel=${translate("send")}
      extraContent=${(/** @type {string} */ text) => buildReferenceFields(references, text)}
      tools=${renderIconButton("add", translate("chatTools"), showTools)} handleTyping=${offerMention} handleSent=${finishMessage} />`;
}
