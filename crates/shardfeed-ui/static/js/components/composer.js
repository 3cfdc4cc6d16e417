/** The form for a post, reply or message. */

import { useDraft } from "../drafts.js";
import { reportError } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { isResizable } from "../media.js";
import { status } from "../session.js";
import { html, useEffect, useLayoutEffect, useMemo, useRef, useState } from "../ui.js";
import {
  FileButton,
  renderButton,
  renderCheckbox,
  renderIconButton,
  renderNotice,
} from "./controls.js";
import { HoldToTalkButton, renderLockedRecording, useRecorder } from "./recorder.js";

/**
 * @param {object} props
 * @param {string} props.scope Identifies the draft.
 * @param {string} props.placeholder
 * @param {string} props.submitLabel
 * @param {string} [props.groupId] Writes to this group instead of the public `posts` log.
 * @param {object | ((text: string) => object)} [props.extraContent]
 * @param {Child} [props.tools] Further buttons before the text.
 * @param {(typed: string | null, text: string) => void} [props.handleTyping]
 * @param {() => void} [props.handleSent]
 */
export function Composer({
  scope,
  placeholder,
  submitLabel,
  groupId,
  extraContent = {},
  tools,
  handleTyping,
  handleSent,
}) {
  const draft = useDraft(scope);
  const [, setRevision] = useState(0);
  const recorder = useRecorder(draft, sendDraft);
  const textArea = useRef(/** @type {HTMLTextAreaElement | null} */ (null));
  useLayoutEffect(() => fitHeight(textArea.current), [draft.text, recorder.recording]);

  /** @param {Event} [event] */
  function sendDraft(event) {
    event?.preventDefault();
    const fields = typeof extraContent === "function" ? extraContent(draft.text) : extraContent;
    draft.send(groupId, fields).then(handleSent, reportError);
  }

  /** @param {InputEvent & {currentTarget: HTMLTextAreaElement}} event */
  function handleInput({ currentTarget, data }) {
    draft.setText(currentTarget.value);
    handleTyping?.(data, currentTarget.value);
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    // In a chat on a computer, Enter sends and Shift+Enter starts a line.
    const isPlainSend = groupId && !event.shiftKey && matchMedia("(pointer: fine)").matches;
    const isSendKey = event.key === "Enter" && (event.ctrlKey || event.metaKey || isPlainSend);
    if (isSendKey) sendDraft(event);
  }

  const addFiles = async (/** @type {File[]} */ files) =>
    draft.addFiles(files.map((file) => ({ file })));

  /** @param {ClipboardEvent} event */
  function handlePaste(event) {
    const files = [...(event.clipboardData?.files ?? [])];
    if (files.length > 0 && !event.clipboardData?.getData("text/plain"))
      addFiles(files).catch(reportError);
  }

  const lockedRecording = renderLockedRecording(recorder);
  if (lockedRecording) return lockedRecording;
  const isEmpty = !draft.text && draft.files.length === 0 && !draft.sending;
  const hasPicture = draft.files.some(({ file }) => file.type.startsWith("image/"));
  const isUploading = draft.sending && draft.files.length > 0;
  const toggleOriginals = () => {
    draft.includesOriginals = !draft.includesOriginals;
    setRevision((revision) => revision + 1);
  };

  return html`
    <form class="composer stack" onSubmit=${sendDraft}>
      ${
        draft.files.length > 0 &&
        html`
        <div class="row wrap chosen">
          ${draft.files.map((file) => html`<${ChosenFile} key=${file} file=${file} remove=${() => draft.removeFile(file)} />`)}
        </div>`
      }
      ${draft.files.map(({ file }) => file.size > status.replica_bytes_max && html`<${SizeWarning} key=${file} file=${file} includesOriginal=${draft.includesOriginals} />`)}
      ${hasPicture && !draft.sending && renderCheckbox(translate("sendOriginals"), { checked: draft.includesOriginals, onChange: toggleOriginals })}
      ${
        isUploading &&
        html`
        <div class="row">
          <progress class="grow" aria-label=${translate("addingFiles")} max=${draft.files.length} value=${draft.uploads.size - 0.5} />
          ${renderButton(translate("cancel"), () => draft.sending?.abort())}
        </div>`
      }
      <div class="row wrap align-end tight">
        <${FileButton} icon="attach" label=${translate("attachFile")} multiple handleFiles=${addFiles} />
        ${!groupId && renderIconButton("microphone", translate("recordVoice"), () => recorder.openRecording("locked"))}
        ${tools}
        <textarea ref=${textArea} rows="1" dir="auto" autocomplete="off" placeholder=${placeholder} aria-label=${placeholder} value=${draft.text}
          onInput=${handleInput}
          onKeyDown=${handleKey} onPaste=${handlePaste} />
        ${
          groupId && (isEmpty || recorder.recording)
            ? html`<${HoldToTalkButton} recorder=${recorder} />`
            : html`<button class="primary" disabled=${Boolean(draft.sending)}>${submitLabel}</button>`
        }
      </div>
    </form>`;
}

/**
 * Says that no relay keeps `file`, unless only a small version of it is sent.
 * @param {{file: File, includesOriginal: boolean}} props
 */
function SizeWarning({ file, includesOriginal }) {
  const [isResized, setResized] = useState(true);
  useEffect(() => void isResizable(file).then(setResized, reportError), [file]);
  const values = { name: file.name, limit: formatBytes(status.replica_bytes_max) };
  return (includesOriginal || !isResized) && renderNotice(translate("largeFileWarning", values));
}

/**
 * Does what `field-sizing: content` does in newer browsers.
 * @param {HTMLTextAreaElement | null} element
 */
function fitHeight(element) {
  if (!element) return;
  element.style.height = "";
  element.style.height = `${element.scrollHeight + element.offsetHeight - element.clientHeight}px`;
}

/** @param {{file: OutgoingFile, remove: () => unknown}} props */
function ChosenFile({ file: { file, details }, remove }) {
  const isPicture = /^image\/(avif|gif|jpeg|png|webp)$/.test(file.type);
  const isVoice = Boolean(details?.duration_s);
  const url = useMemo(() => (isPicture || isVoice ? URL.createObjectURL(file) : ""), [file]);
  useEffect(() => () => URL.revokeObjectURL(url), [url]);
  return html`
    <div class="tag row attachment">
      ${isPicture && html`<img class="thumbnail" src=${url} alt="" />`}
      ${
        isVoice
          ? html`<audio controls src=${url} />`
          : html`<bdi class="truncate">${file.name}</bdi><span class="fixed">${formatBytes(file.size)}</span>`
      }
      ${renderIconButton("close", translate("remove"), remove)}
    </div>`;
}
