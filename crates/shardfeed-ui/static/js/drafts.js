/** Unsent text and files. A draft outlives its screen and the page, and is sent exactly once. */

import { ApiError, createRandomId, publishEntry, uploadFile } from "./api.js";
import { requestConfirmation } from "./components/dialog.js";
import {
  draftEvents,
  getDraftField,
  listSubmittedScopes,
  listUnsentScopes,
  loadDraftState,
  loadDraftStates,
  updateDraftState,
} from "./draft-states.js";
import { accessDraftStore, getDraftKey } from "./draft-store.js";
import { discardUnusedUploads, recordUpload, runWithUploads } from "./draft-uploads.js";
import { InputError, reportError } from "./errors.js";
import { translate } from "./i18n.js";
import { createLinkedController } from "./locks.js";
import { getPublishedName, preparePicture } from "./media.js";
import { useLayoutEffect, useState } from "./ui.js";

const MAX_FILE_BYTES = 1024 ** 3;
const MAX_FILE_COUNT = 20;

/**
 * A draft that is being published. It is saved, so that another page can complete it.
 * @typedef {{entry: {content: {reply_to?: string}}, draftId: string, typedText: string, fileIds: (string | undefined)[]}} Submission
 */

/** @type {Map<string, Draft>} */
const drafts = new Map();
/** The scopes that had a draft when the page started. @type {string[]} */
let initialScopes = [];

/**
 * Returns the scope of the draft of `chat`. The listed `group_id` of a direct chat changes when its groups
 * merge, so that scope names the other user, unless an earlier release left a draft under `group_id`.
 * @param {Group} chat
 */
export function getChatScope({ group_id, direct_user_id }) {
  return direct_user_id && !initialScopes.includes(group_id)
    ? `direct-${direct_user_id}`
    : group_id;
}

/** @param {string} scope */
export function getDraftText(scope) {
  return getDraftField(scope, "") ?? "";
}

/** @param {string} scope The id of a group or post, or any other name of a place to write. */
export function getDraft(scope) {
  const draft = drafts.get(scope) ?? new Draft(scope);
  drafts.set(scope, draft);
  return draft;
}

/** Restores the drafts, and completes the submissions that a closed page left in any of them. */
export async function resumeSubmissions() {
  await loadDraftStates();
  initialScopes = await listUnsentScopes();
  Promise.all(listSubmittedScopes().map((scope) => getDraft(scope).restoration)).then(
    discardUnusedUploads,
  );
}

/**
 * Returns the draft of `scope`, and renders the component again after each of its changes.
 * @param {string} scope
 */
export function useDraft(scope) {
  const draft = getDraft(scope);
  const [, setRevision] = useState(0);
  useLayoutEffect(() => {
    const rerender = () => setRevision((revision) => revision + 1);
    draft.addEventListener("change", rerender);
    return () => draft.removeEventListener("change", rerender);
  }, [draft]);
  return draft;
}

/** Dispatches `change` after every change. */
class Draft extends EventTarget {
  /** @type {OutgoingFile[]} */
  files = [];
  includesOriginals = false;
  /** Set while the draft is being sent. @type {AbortController | null} */
  sending = null;
  /** The uploads of the current attempt. @type {Map<OutgoingFile, AbortController>} */
  uploads = new Map();
  /** The latest write of `files`. */
  #filesWrite = Promise.resolve();
  /** The files that were read from IndexedDB. @type {WeakSet<OutgoingFile>} */
  #restoredFiles = new WeakSet();

  /** @param {string} scope */
  constructor(scope) {
    super();
    this.scope = scope;
    this.restoration = this.#restore();
    // Another tab may have changed or sent the draft.
    document.addEventListener("visibilitychange", () => document.hidden || this.#restore());
    draftEvents.addEventListener("change", () => this.#notify());
  }

  get text() {
    return getDraftText(this.scope);
  }

  /**
   * @param {string} text
   * @param {import("./draft-states.js").DraftState} [otherFields] Are saved in the same write.
   */
  setText(text, otherFields) {
    // After an empty draft, what the user writes is another message, even with the same text.
    const isEmpty = !text && this.files.length === 0;
    const draftId = isEmpty ? null : (getDraftField(this.scope, ".id") ?? createRandomId());
    const fields = { "": text, ".id": draftId, ...(!text && { ".mentions": null }) };
    const write = updateDraftState(this.scope, { ...fields, ...otherFields });
    this.#notify();
    return write;
  }

  /** The id of the message that the draft quotes. */
  get quotedId() {
    return getDraftField(this.scope, ".quote");
  }

  /** @param {string | null} entryId */
  setQuotedId(entryId) {
    return this.setText(this.text, { ".quote": entryId });
  }

  /** Pairs of a mentioned user and its label in the text. @returns {[string, string][]} */
  get mentions() {
    return JSON.parse(getDraftField(this.scope, ".mentions") ?? "[]");
  }

  /** @param {OutgoingFile[]} files */
  addFiles(files) {
    const oversized = files.find(({ file }) => file.size > MAX_FILE_BYTES);
    if (oversized) throw new InputError("errorFileSize", { name: oversized.file.name });
    this.checkFileCount(files.length);
    return this.appendFiles(files);
  }

  /** @param {number} addedCount */
  checkFileCount(addedCount) {
    if (this.files.length + addedCount > MAX_FILE_COUNT)
      throw new InputError("errorFileCount", { count: MAX_FILE_COUNT });
  }

  /**
   * Accepts `files` also above the limit, which `send` checks: a recording cannot be selected again.
   * @param {OutgoingFile[]} files
   */
  appendFiles(files) {
    this.#assignId();
    return this.#setFiles([
      ...this.files,
      ...files.map((file) => ({ ...file, id: createRandomId() })),
    ]);
  }

  /** Deletes the text, the quote and the files. */
  async discardContent() {
    await this.#setFiles([]);
    await this.setText("", { ".quote": null });
  }

  /** @param {OutgoingFile} file */
  removeFile(file) {
    this.uploads.get(file)?.abort();
    return this.#setFiles(this.files.filter((other) => other !== file));
  }

  /**
   * Uploads the files and publishes the entry. Until the entry is published, the user can remove a
   * file or cancel.
   * @param {string | undefined} groupId
   * @param {object} extraContent
   */
  async send(groupId, extraContent) {
    if (this.sending) return;
    this.sending = new AbortController();
    const { signal } = this.sending;
    const [typedText, draftId] = [this.text, this.#assignId()];
    try {
      this.checkFileCount(0);
      await runWithUploads(() =>
        this.#submit({ typedText, draftId, groupId, extraContent }, signal),
      );
    } finally {
      this.sending = null;
      this.uploads.clear();
      this.#notify();
    }
  }

  /**
   * @param {{typedText: string, draftId: string, groupId: string | undefined, extraContent: object}} message
   * @param {AbortSignal} signal
   */
  async #submit({ typedText, draftId, groupId, extraContent }, signal) {
    /** @type {Map<OutgoingFile, object[]>} */
    const uploaded = new Map();
    const findNext = () => this.files.find((file) => !this.uploads.has(file));
    for (let file = findNext(); file; file = findNext()) {
      uploaded.set(file, await this.#upload(file, groupId, signal));
    }
    signal.throwIfAborted();
    const attachments = this.files.flatMap((file) => uploaded.get(file) ?? []);
    const text = typedText.trim();
    if (!text && attachments.length === 0) return;
    const content = { text, ...(attachments.length > 0 && { attachments }), ...extraContent };
    const submission = JSON.stringify({
      entry: groupId ? { group_id: groupId, content } : { purpose: "posts", content },
      draftId,
      typedText,
      fileIds: [...uploaded.keys()].map((file) => file.id),
    });
    await updateDraftState(this.scope, { ".submission": submission });
    await this.#completeSubmission(submission);
  }

  /** Returns the id under which the node publishes this draft once. */
  #assignId() {
    const savedId = getDraftField(this.scope, ".id");
    const draftId = savedId ?? createRandomId();
    if (!savedId) updateDraftState(this.scope, { ".id": draftId });
    return draftId;
  }

  /** @param {string} submission A `Submission` as JSON. */
  async #completeSubmission(submission) {
    /** @type {Submission} */
    const { entry, draftId, typedText, fileIds } = JSON.parse(submission);
    const isPending = () => getDraftField(this.scope, ".submission") === submission;
    try {
      await publishEntry(entry, draftId);
      this.includesOriginals = false;
      await this.#setFiles(this.files.filter((file) => !fileIds.includes(file.id)));
      if (!isPending()) return;
      // What the user typed or chose meanwhile is the start of the next message.
      const text = this.text.startsWith(typedText) ? this.text.slice(typedText.length) : this.text;
      const nextId = text || this.files.length > 0 ? createRandomId() : null;
      const quotedId = this.quotedId === entry.content.reply_to ? null : this.quotedId;
      this.setText(text, { ".id": nextId, ".submission": null, ".quote": quotedId });
    } finally {
      if (isPending()) await updateDraftState(this.scope, { ".submission": null });
    }
  }

  /** Loads the saved files, and completes the submission of a page that was closed. */
  async #restore() {
    await Promise.all([this.#loadFiles(), loadDraftState(getDraftKey(this.scope))]);
    const submission = getDraftField(this.scope, ".submission");
    if (submission && !this.sending) await this.#completeSubmission(submission).catch(reportError);
  }

  /**
   * Returns the attachments of `source`, or none if the user removed it meanwhile.
   * @param {OutgoingFile} source
   * @param {string | undefined} groupId
   * @param {AbortSignal} sendSignal
   */
  async #upload(source, groupId, sendSignal) {
    const removal = new AbortController();
    this.uploads.set(source, removal);
    this.#notify();
    const { signal } = createLinkedController(sendSignal, removal.signal);
    await this.#filesWrite;
    const parts = (await preparePicture(source.file)) ?? [source];
    if (parts[0].file !== source.file && this.includesOriginals)
      parts.splice(1, 0, { file: source.file, details: { is_original: true } });
    const attachments = [];
    try {
      for (const { file, details } of parts) {
        const stored = await uploadWithConsent(file, groupId, signal);
        await recordUpload(stored.blob_id);
        attachments.push({
          ...stored,
          name: getPublishedName(file),
          media_type: file.type,
          ...details,
        });
      }
    } catch (error) {
      if (removal.signal.aborted) return attachments;
      if (!sendSignal.aborted) await checkReadable(source.file);
      throw error;
    }
    return attachments;
  }

  async #loadFiles() {
    const previousFiles = this.files;
    const files = await accessDraftStore((store) => store.get(getDraftKey(this.scope)));
    if (files === null || this.sending || this.files !== previousFiles) return;
    this.files = files ?? [];
    for (const file of this.files) this.#restoredFiles.add(file);
    this.#notify();
  }

  /** @param {OutgoingFile[]} files */
  async #setFiles(files) {
    this.files = files;
    this.#notify();
    this.#filesWrite = this.#saveFiles(files);
    await this.#filesWrite;
  }

  /**
   * In Firefox a restored file is unreadable once its record is replaced, so it is read again.
   * @param {OutgoingFile[]} files
   */
  async #saveFiles(files) {
    const key = getDraftKey(this.scope);
    const hasRestoredFile = files.some((file) => this.#restoredFiles.has(file));
    if (hasRestoredFile) await this.#filesWrite;
    /** @type {OutgoingFile[] | null | undefined} */
    const savedFiles = await accessDraftStore((store) => {
      const request = files.length > 0 ? store.put(files, key) : store.delete(key);
      return hasRestoredFile ? store.get(key) : request;
    });
    if (!hasRestoredFile || !savedFiles) return;
    for (const [index, file] of files.entries())
      if (this.#restoredFiles.has(file)) file.file = savedFiles[index].file;
    this.#notify();
  }

  #notify() {
    this.dispatchEvent(new Event("change"));
  }
}

/**
 * A selected file becomes unreadable when it changes on disk, and its upload then fails like a network error.
 * @param {File} file
 */
async function checkReadable(file) {
  try {
    await file.slice(0, 1).arrayBuffer();
  } catch {
    throw new InputError("errorFileChanged", { name: file.name });
  }
}

/**
 * Uploads `file` without its metadata. If that is not possible, the user confirms or cancels.
 * @param {File} file
 * @param {string | undefined} groupId
 * @param {AbortSignal} signal
 */
async function uploadWithConsent(file, groupId, signal) {
  try {
    return await uploadFile(file, groupId, signal);
  } catch (error) {
    if (!(error instanceof ApiError && error.reason === "photo_metadata")) throw error;
  }
  const consequence = translate("sendUnchangedConsequence", { name: file.name });
  if (!(await requestConfirmation(translate("sendUnchanged"), consequence)))
    throw new DOMException("the user declined to send the metadata", "AbortError");
  return uploadFile(file, groupId, signal, true);
}
