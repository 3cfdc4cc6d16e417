/** Buttons, forms and toasts. Each control disables itself while its action runs and reports errors. */

import { ApiError } from "../api.js";
import { createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { createIcon } from "./icons.js";

const TOAST_DURATION_MS = 5000;

/** @type {Record<string, import("../i18n.js").MessageKey>} */
const ERROR_MESSAGES = {
  conflict: "errorConflict",
  disk_full: "errorDiskFull",
  forbidden: "errorForbidden",
  invalid_argument: "errorInvalidArgument",
  limit_exceeded: "errorLimitExceeded",
  not_found: "errorNotFound",
  unauthorized: "errorUnauthorized",
  unreachable: "errorUnreachable",
};

/** @param {unknown} error */
export function formatError(error) {
  if (error instanceof ApiError) {
    return translate(ERROR_MESSAGES[error.code] ?? "errorOther", { detail: error.message });
  }
  return error instanceof Error ? error.message : String(error);
}

/** @param {string} text */
export function showToast(text) {
  document.querySelector(".toast")?.remove();
  const toast = createElement("div", { class: "toast", role: "alert" }, text);
  // An open modal dialog covers everything outside it.
  (document.querySelector("dialog[open]") ?? document.body).append(toast);
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

/**
 * @param {HTMLButtonElement} button
 * @param {() => unknown} action
 */
async function runAction(button, action) {
  if (button.disabled) return;
  button.disabled = true;
  try {
    await action();
  } catch (error) {
    showToast(formatError(error));
  } finally {
    button.disabled = false;
  }
}

/**
 * @param {import("../dom.js").Child} label
 * @param {() => unknown} action
 */
export function createButton(label, action, className = "") {
  const button = createElement("button", { type: "button", class: className }, label);
  button.addEventListener("click", () => runAction(button, action));
  return button;
}

/**
 * @param {import("./icons.js").IconName} icon
 * @param {string} label
 * @param {() => unknown} action
 */
export function createIconButton(icon, label, action) {
  const button = createButton(createIcon(icon), action, "borderless");
  button.title = label;
  button.setAttribute("aria-label", label);
  return button;
}

/**
 * Creates an icon button that opens the file picker.
 * @param {import("./icons.js").IconName} icon
 * @param {string} label
 * @param {{accept?: string, multiple?: boolean}} attributes
 * @param {(files: File[]) => unknown} handleFiles
 */
export function createFileButton(icon, label, attributes, handleFiles) {
  const input = createElement("input", { type: "file", hidden: true, ...attributes });
  const button = createIconButton(icon, label, () => input.click());
  input.addEventListener("change", () => {
    const files = [...(input.files ?? [])];
    input.value = "";
    if (files.length > 0) runAction(button, () => handleFiles(files));
  });
  return createElement("span", { class: "row" }, button, input);
}

/**
 * Creates an empty form and its submit button, which the caller lays out.
 * @param {string} submitLabel
 * @param {() => unknown} handleSubmit
 */
export function createForm(submitLabel, handleSubmit, className = "stack") {
  const form = createElement("form", { class: className });
  const submitButton = createElement("button", { class: "primary" }, submitLabel);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(submitButton, handleSubmit);
  });
  return { form, submitButton };
}

/**
 * Creates a labelled text input. By default it requires a character other than whitespace.
 * @param {string} label
 * @param {Record<string, string | boolean>} attributes
 */
export function createField(label, attributes = {}) {
  const input = createElement("input", {
    required: true,
    pattern: ".*\\S.*",
    autocomplete: "off",
    ...attributes,
  });
  return { input, element: createElement("label", { class: "grow" }, label, input) };
}
