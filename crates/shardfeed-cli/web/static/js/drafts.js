/** Unsent text and files. A draft outlives its screen and the page, and is sent exactly once. */

import { sendJson, uploadFile } from "./api.js";
import { InputError } from "./errors.js";
import { resizePicture } from "./media.js";
import { status } from "./session.js";

const MAX_FILE_BYTES = 1024 ** 3;
const MAX_FILE_COUNT = 20;
const STORE_NAME = "files";

/** @type {Map<string, Draft>} */
const drafts = new Map();

/**
 * @template Result
 * @param {IDBRequest<Result>} request
 * @returns {Promise<Result>}
 */
function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}

/**
 * Runs a request on the saved files. Without storage it returns `null`, and a draft's files last
 * until the page closes.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 */
async function accessSavedFiles(createRequest) {
  try {
    const opening = indexedDB.open("shardfeed.drafts");
    opening.addEventListener("upgradeneeded", () => opening.result.createObjectStore(STORE_NAME));
    const database = await waitForRequest(opening);
    const request = createRequest(
      database.transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME),
    );
    database.close();
    return await waitForRequest(request);
  } catch (error) {
    console.warn("cannot access the files of drafts", error);
    return null;
  }
}

/** @param {string} scope */
function getDraftKey(scope) {
  return `shardfeed.draft.${status.user_id}.${scope}`;
}

/** @param {string} scope */
export function getDraftText(scope) {
  return localStorage.getItem(getDraftKey(scope)) ?? "";
}

export async function clearDrafts() {
  for (const key of Object.keys(localStorage)) {
    if (key.startsWith(getDraftKey(""))) localStorage.removeItem(key);
  }
  await accessSavedFiles((store) => store.clear());
}

/** @param {string} scope The id of a group or post, or any other name of a place to write. */
export function getDraft(scope) {
  const draft = drafts.get(scope) ?? new Draft(scope);
  drafts.set(scope, draft);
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

  /** @param {string} scope */
  constructor(scope) {
    super();
    this.scope = scope;
    this.#loadFiles();
    // Another tab may have changed or sent the draft.
    document.addEventListener("visibilitychange", () => document.hidden || this.#loadFiles());
    window.addEventListener("storage", () => this.#notify());
  }

  get text() {
    return getDraftText(this.scope);
  }

  /** @param {string} text */
  setText(text) {
    if (text) localStorage.setItem(getDraftKey(this.scope), text);
    else localStorage.removeItem(getDraftKey(this.scope));
    this.#notify();
  }

  /** @param {OutgoingFile[]} files */
  addFiles(files) {
    const oversized = files.find(({ file }) => file.size > MAX_FILE_BYTES);
    if (oversized) throw new InputError("errorFileSize", { name: oversized.file.name });
    if (this.files.length + files.length > MAX_FILE_COUNT)
      throw new InputError("errorFileCount", { count: MAX_FILE_COUNT });
    return this.#setFiles([...this.files, ...files]);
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
    const typedText = this.text;
    try {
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
      await sendJson(
        "POST",
        "/v1/entries",
        groupId ? { group_id: groupId, content } : { purpose: "posts", content },
      );
      // What the user typed or chose meanwhile is the start of the next message.
      this.setText(this.text.startsWith(typedText) ? this.text.slice(typedText.length) : this.text);
      this.includesOriginals = false;
      await this.#setFiles(this.files.filter((file) => !uploaded.has(file)));
    } finally {
      this.sending = null;
      this.uploads.clear();
      this.#notify();
    }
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
    const signal = AbortSignal.any([sendSignal, removal.signal]);
    const resized = await resizePicture(source.file);
    const parts = [resized ?? source];
    if (resized && this.includesOriginals)
      parts.push({ file: source.file, details: { is_original: true } });
    const attachments = [];
    try {
      for (const { file, details } of parts) {
        const stored = await uploadFile(file, groupId, signal);
        attachments.push({ ...stored, name: file.name, media_type: file.type, ...details });
      }
    } catch (error) {
      if (!removal.signal.aborted) throw error;
    }
    return attachments;
  }

  async #loadFiles() {
    const previousFiles = this.files;
    const files = await accessSavedFiles((store) => store.get(getDraftKey(this.scope)));
    if (files === null || this.sending || this.files !== previousFiles) return;
    this.files = files ?? [];
    this.#notify();
  }

  /** @param {OutgoingFile[]} files */
  async #setFiles(files) {
    this.files = files;
    this.#notify();
    const key = getDraftKey(this.scope);
    await accessSavedFiles((store) =>
      files.length > 0 ? store.put(files, key) : store.delete(key),
    );
  }

  #notify() {
    this.dispatchEvent(new Event("change"));
  }
}
