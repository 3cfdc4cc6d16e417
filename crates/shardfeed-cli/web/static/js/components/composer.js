/** The form for a post, reply or message. */

import { MAX_ATTACHMENT_COUNT } from "../content.js";
import { createContainer, createElement, setChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { sendChange } from "../session.js";
import { uploadAttachment } from "./attachment.js";
import { createFileButton, createForm, createIconButton } from "./controls.js";

const MAX_FILE_BYTES = 1024 ** 3;

/**
 * The text is kept as a draft per screen until it is saved on the node.
 * @param {object} options
 * @param {string} options.placeholder
 * @param {string} options.submitLabel
 * @param {string} [options.groupId] Writes to this group instead of the public `posts` log.
 * @param {() => object | Promise<object>} [options.getExtraContent]
 */
export function createComposer({ placeholder, submitLabel, groupId, getExtraContent }) {
  const draftKey = `shardfeed.draft.${location.hash}`;
  const textarea = createElement("textarea", {
    placeholder,
    "aria-label": placeholder,
    rows: "1",
    dir: "auto",
  });
  textarea.value = sessionStorage.getItem(draftKey) ?? "";
  const selection = createFileSelection();

  async function publishEntry() {
    const text = textarea.value.trim();
    if (!text && selection.files.size === 0) return textarea.focus();
    textarea.readOnly = true;
    try {
      const attachments = [];
      for (const file of selection.files) attachments.push(await uploadAttachment(file, groupId));
      const content = {
        text,
        ...(attachments.length > 0 && { attachments }),
        ...(await getExtraContent?.()),
      };
      await sendChange(
        "POST",
        "/v1/entries",
        groupId ? { group_id: groupId, content } : { purpose: "posts", content },
      );
    } finally {
      textarea.readOnly = false;
    }
    sessionStorage.removeItem(draftKey);
    selection.clear();
    form.reset();
  }

  const { form, submitButton } = createForm(submitLabel, publishEntry, "composer stack");
  textarea.addEventListener("input", () => sessionStorage.setItem(draftKey, textarea.value));
  textarea.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.isComposing)
      form.requestSubmit();
  });
  form.append(
    selection.list,
    createContainer("row align-end", selection.button, textarea, submitButton),
  );
  return form;
}

function createFileSelection() {
  /** @type {Set<File>} */
  const files = new Set();
  const list = createContainer("row wrap");

  /** @param {File} file */
  function addFile(file) {
    if (file.size > MAX_FILE_BYTES)
      throw new Error(translate("errorFileSize", { name: file.name }));
    if (files.size >= MAX_ATTACHMENT_COUNT)
      throw new Error(translate("errorFileCount", { count: MAX_ATTACHMENT_COUNT }));
    const removeButton = createIconButton("delete", translate("remove"), () => {
      files.delete(file);
      item.remove();
    });
    const item = createContainer(
      "tag row attachment",
      createElement("bdi", { class: "truncate" }, file.name),
      removeButton,
    );
    files.add(file);
    list.append(item);
  }

  function clear() {
    files.clear();
    setChildren(list);
  }

  const button = createFileButton(
    "attach",
    translate("attachFile"),
    { multiple: true },
    (selected) => selected.forEach(addFile),
  );
  return { files, list, button, clear };
}
