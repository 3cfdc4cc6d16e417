/** Turns any error into a cause and a next step in the user's language. */

import { ApiError } from "./api.js";
import { findTranslation, translate } from "./i18n.js";
import { isAbortError } from "./locks.js";

const TOAST_DURATION_MS = 6000;

/** An error that the app itself detects. Its message is already translated. */
export class InputError extends Error {
  /** @param {Parameters<typeof translate>} message */
  constructor(...message) {
    super(translate(...message));
  }
}

/**
 * The node's own messages are English text for developers, so they go to the console only.
 * @param {unknown} error
 */
export function formatError(error) {
  if (error instanceof InputError) return error.message;
  console.warn(error);
  const text =
    error instanceof ApiError &&
    (findTranslation(`error_${error.reason}`) ?? findTranslation(`error_${error.code}`));
  return text || translate("error_internal");
}

/**
 * Shows `error` unless the user cancelled the operation.
 * @param {unknown} error
 */
export function reportError(error) {
  if (!isAbortError(error)) showToast(formatError(error));
}

/** @param {string} text */
export function showToast(text) {
  document.querySelector(".toast")?.remove();
  const toast = Object.assign(document.createElement("div"), {
    className: "toast",
    role: "alert",
    textContent: text,
  });
  // An open modal dialog covers everything outside it.
  ([...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body).append(toast);
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}
