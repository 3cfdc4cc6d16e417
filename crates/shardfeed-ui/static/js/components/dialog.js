/** Modal dialogs. */

import { ApiError } from "../api.js";
import { translate } from "../i18n.js";
import { html, render } from "../ui.js";
import { Form, isRepeatedClick, renderButton } from "./controls.js";

/**
 * @param {string} title
 * @param {(close: () => void) => Child} renderBody
 */
export function openDialog(title, renderBody, className = "") {
  const dialog = Object.assign(document.createElement("dialog"), { ariaLabel: title, className });
  dialog.addEventListener("close", () => {
    render(null, dialog);
    dialog.remove();
  });
  // The second click of a double click on the opening button must not activate a button below it.
  let hasReceivedClick = false;
  /** @param {MouseEvent} event */
  const ignoreRepeatedClick = (event) => {
    hasReceivedClick ||= !isRepeatedClick(event);
    if (hasReceivedClick) return;
    event.preventDefault();
    event.stopPropagation();
  };
  dialog.addEventListener("click", ignoreRepeatedClick, { capture: true });
  render(
    html`<div class="stack"><h2 dir="auto">${title}</h2>${renderBody(() => dialog.close())}</div>`,
    dialog,
  );
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function showDialog(title, ...children) {
  openDialog(title, (close) => [children, renderButton(translate("close"), close)]);
}

/**
 * Shows a form that closes once `handleSubmit` succeeds.
 * @param {string} title
 * @param {string} submitLabel
 * @param {Child} body
 * @param {(values: Record<string, string>) => unknown} handleSubmit
 */
export function showFormDialog(title, submitLabel, body, handleSubmit) {
  return openDialog(title, (close) => {
    /** @param {Record<string, string>} values */
    const submitAndClose = async (values) => {
      await handleSubmit(values);
      close();
    };
    const buttons = renderButton(translate("cancel"), close);
    return html`<${Form} submitLabel=${submitLabel} handleSubmit=${submitAndClose} buttons=${buttons}>${body}<//>`;
  });
}

/**
 * Resolves to whether the user confirmed `consequence`.
 * @param {string} label
 * @param {string} consequence
 * @returns {Promise<boolean>}
 */
export function requestConfirmation(label, consequence) {
  return new Promise((resolve) => {
    const dialog = showFormDialog(label, label, html`<p>${consequence}</p>`, () => resolve(true));
    dialog.addEventListener("close", () => resolve(false));
  });
}

/**
 * An action that is offered in a button or a menu.
 * @typedef {object} Command
 * @property {string} label
 * @property {() => unknown} action
 * @property {string} [consequence] If set, the user reads it and confirms first.
 */

/** @param {Command} command */
export function runCommand({ label, action, consequence }) {
  if (!consequence) return action();
  return showFormDialog(label, label, html`<p>${consequence}</p>`, async () => {
    try {
      await action();
    } catch (error) {
      offerLateEntryReview(error);
    }
  });
}

/**
 * The keys of the label and the hint for each reason that refuses a departure.
 * @type {Map<string, Parameters<typeof translate>[0][]>}
 */
const REVIEW_KEYS = new Map([
  ["late_deletion_undecided", ["reviewDeletions", "reviewDeletionsHint"]],
  ["late_message_undecided", ["reviewMessages", "error_late_message_undecided"]],
]);

/**
 * Leads to the late entries on which the user must decide before leaving a chat. It throws any other `error`.
 * @param {unknown} error
 */
function offerLateEntryReview(error) {
  const reviewHash = "#/devices";
  const keys = error instanceof ApiError && REVIEW_KEYS.get(error.reason ?? "");
  if (!keys || location.hash === reviewHash) throw error;
  const [label, hint] = keys.map((key) => translate(key));
  showFormDialog(label, label, html`<p>${hint}</p>`, () => location.assign(reviewHash));
}

/** @param {Command | false | null | undefined} command */
export function renderCommand(command, className = "") {
  return command && renderButton(command.label, () => runCommand(command), className);
}

/**
 * @param {string} title
 * @param {(Command | false | null | undefined)[]} commands
 */
export function showMenu(title, commands) {
  openDialog(title, (close) => renderMenuItems(commands, close));
}

/**
 * @param {(Command | false | null | undefined)[]} commands
 * @param {() => void} close Closes the dialog of the menu.
 */
export function renderMenuItems(commands, close) {
  return [
    commands.map(
      (command) =>
        command &&
        renderButton(command.label, () => {
          close();
          return runCommand(command);
        }),
    ),
    renderButton(translate("cancel"), close, "borderless"),
  ];
}
