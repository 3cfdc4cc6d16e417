/** Modal dialogs. */

import { createContainer, createElement, setChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { createButton, createForm } from "./controls.js";

/** @typedef {import("../dom.js").Child} Child */

/**
 * @param {string} title
 * @param {Child[]} children
 */
function openDialog(title, ...children) {
  const body = createContainer("stack", createElement("h2", {}, title), ...children);
  const dialog = createElement("dialog", { "aria-label": title }, body);
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function showDialog(title, ...children) {
  const dialog = openDialog(
    title,
    ...children,
    createButton(translate("close"), () => dialog.close()),
  );
}

/**
 * Shows a form that closes once `handleSubmit` succeeds.
 * @param {string} title
 * @param {string} submitLabel
 * @param {Child[]} children
 * @param {() => unknown} handleSubmit
 */
export function showFormDialog(title, submitLabel, children, handleSubmit) {
  const { form, submitButton } = createForm(submitLabel, async () => {
    await handleSubmit();
    dialog.close();
  });
  const cancelButton = createButton(translate("cancel"), () => dialog.close());
  setChildren(form, ...children, createContainer("row actions", cancelButton, submitButton));
  const dialog = openDialog(title, form);
}

/**
 * @param {string} label The dialog's title and the label of its submit button.
 * @param {string} consequence
 * @param {() => unknown} action
 */
export function confirmAction(label, consequence, action) {
  showFormDialog(label, label, [createElement("p", {}, consequence)], action);
}

/**
 * Creates a button that asks for confirmation before a destructive `action`.
 * @param {string} label
 * @param {string} consequence
 * @param {() => unknown} action
 */
export function createConfirmButton(label, consequence, action) {
  return createButton(label, () => confirmAction(label, consequence, action), "danger");
}
