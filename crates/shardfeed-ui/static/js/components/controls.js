/** Buttons, fields and forms. Each control is disabled while its action runs, and reports errors. */

import { formatError, reportError } from "../errors.js";
import { html, useRef, useState } from "../ui.js";
import { renderIcon } from "./icons.js";

const DOUBLE_TAP_MS = 400;
const DOUBLE_TAP_PIXELS = 24;

/** @type {PointerEvent | undefined} */
let lastPress;
let isSecondPress = false;
document.addEventListener(
  "pointerdown",
  (press) => {
    isSecondPress =
      lastPress !== undefined &&
      press.timeStamp - lastPress.timeStamp < DOUBLE_TAP_MS &&
      Math.hypot(press.clientX - lastPress.clientX, press.clientY - lastPress.clientY) <
        DOUBLE_TAP_PIXELS;
    lastPress = press;
  },
  { capture: true },
);

/**
 * Whether `event` repeats the previous click, whose action may have moved another control under the
 * pointer. A browser need not count taps in `detail`, which is 0 for a key.
 * @param {MouseEvent} event
 */
export function isRepeatedClick({ detail }) {
  return detail > 1 || (detail === 1 && isSecondPress && lastPress?.pointerType === "touch");
}

/** Whether the last press of a pointer repeats the one before it. */
export function isRepeatedPress() {
  return isSecondPress;
}

/**
 * Returns whether an action is running, and a function that runs one unless another is.
 * @param {(error: unknown) => void} handleError
 * @returns {[boolean, (action: () => unknown) => Promise<void>]}
 */
function useAction(handleError) {
  const [isBusy, setBusy] = useState(false);
  const isRunning = useRef(false);
  /** @param {() => unknown} action */
  async function runAction(action) {
    if (isRunning.current) return;
    isRunning.current = true;
    setBusy(true);
    try {
      await action();
    } catch (error) {
      handleError(error);
    }
    isRunning.current = false;
    setBusy(false);
  }
  return [isBusy, runAction];
}

/** @param {{action: () => unknown, disabled?: boolean, children: Child}} props Others become attributes. */
export function Button({ action, disabled, children, ...attributes }) {
  const [isBusy, runAction] = useAction(reportError);
  const handleClick = (/** @type {MouseEvent} */ event) =>
    isRepeatedClick(event) || runAction(action);
  return html`<button type="button" disabled=${isBusy || disabled} onClick=${handleClick} ...${attributes}>${children}</button>`;
}

/**
 * @param {Child} label
 * @param {() => unknown} action
 */
export function renderButton(label, action, className = "") {
  return html`<${Button} class=${className} action=${action}>${label}<//>`;
}

/**
 * @param {import("./icons.js").IconName} icon
 * @param {string} label
 * @param {() => unknown} action
 */
export function renderIconButton(icon, label, action) {
  return html`<${Button} class="borderless" title=${label} aria-label=${label} action=${action}>${renderIcon(icon)}<//>`;
}

/**
 * @param {import("./icons.js").IconName} icon
 * @param {string} label
 * @param {string} href
 */
export function renderIconLink(icon, label, href) {
  return html`<a class="button borderless" title=${label} aria-label=${label} href=${href}>${renderIcon(icon)}</a>`;
}

/**
 * A button that opens the file picker.
 * @param {object} props Others become attributes of the input.
 * @param {import("./icons.js").IconName} [props.icon] Replaces the label.
 * @param {string} props.label
 * @param {(files: File[]) => Promise<unknown>} props.handleFiles
 */
export function FileButton({ icon, label, handleFiles, ...attributes }) {
  const input = useRef(/** @type {HTMLInputElement | null} */ (null));
  /** @param {{currentTarget: HTMLInputElement}} event */
  const readFiles = ({ currentTarget }) => {
    const files = [...(currentTarget.files ?? [])];
    currentTarget.value = "";
    if (files.length > 0) handleFiles(files).catch(reportError);
  };
  const openPicker = () => input.current?.click();
  return html`
    ${icon ? renderIconButton(icon, label, openPicker) : renderButton(label, openPicker, "primary")}
    <input ref=${input} type="file" hidden onChange=${readFiles} ...${attributes} />`;
}

/**
 * A form that shows its error until the next attempt, and keeps what the user typed.
 * @param {object} props
 * @param {string} props.submitLabel
 * @param {(values: Record<string, string>) => unknown} props.handleSubmit Gets the trimmed values.
 * @param {Child} props.children
 * @param {boolean} [props.isInline] Puts the submit button beside the only field.
 * @param {Child} [props.buttons] Shown before the submit button.
 */
export function Form({ submitLabel, handleSubmit, children, buttons, isInline }) {
  const [errorText, setErrorText] = useState("");
  const [isBusy, runAction] = useAction((error) => setErrorText(formatError(error)));
  /** @param {SubmitEvent & {currentTarget: HTMLFormElement}} event */
  const submitValues = (event) => {
    event.preventDefault();
    setErrorText("");
    const fields = [...new FormData(event.currentTarget)];
    const values = Object.fromEntries(fields.map(([name, value]) => [name, String(value).trim()]));
    runAction(() => handleSubmit(values));
  };
  return html`
    <form class=${isInline ? "inline" : "stack"} onSubmit=${submitValues}>
      ${children}
      ${errorText && html`<p class="notice" role="alert">${errorText}</p>`}
      <div class="row wrap actions">${buttons}<button class="primary" disabled=${isBusy}>${submitLabel}</button></div>
    </form>`;
}

/**
 * A labelled text input. By default it requires a character other than whitespace.
 * @param {string} label
 * @param {string} name
 * @param {Record<string, unknown>} attributes
 */
export function renderField(label, name, attributes = {}) {
  return html`
    <label class="grow">${label}
      <input name=${name} required pattern=".*\\S.*" autocomplete="off" ...${attributes} />
    </label>`;
}

/**
 * A field that filters a list while the user types.
 * @param {string} label
 * @param {string} text
 * @param {(text: string) => void} setText
 */
export function renderSearchField(label, text, setText) {
  /** @param {{currentTarget: HTMLInputElement}} event */
  const handleInput = (event) => setText(event.currentTarget.value);
  return html`<input type="search" aria-label=${label} placeholder=${label} value=${text} onInput=${handleInput} />`;
}

/**
 * @param {string} label
 * @param {Record<string, unknown>} attributes
 */
export function renderCheckbox(label, attributes) {
  return html`<label class="row"><input type="checkbox" ...${attributes} />${label}</label>`;
}

/** @param {Child} text */
export function renderHint(text) {
  return html`<p class="muted">${text}</p>`;
}

/**
 * @param {Child} text
 * @param {Child[]} actions
 */
export function renderNotice(text, ...actions) {
  return html`
    <div class="notice stack">
      <p>${text}</p>
      ${actions.some(Boolean) && html`<div class="row wrap actions">${actions}</div>`}
    </div>`;
}

/**
 * @param {string} label
 * @param {string} href
 */
export function renderLink(label, href) {
  return html`<a class="button" href=${href}>${label}</a>`;
}
