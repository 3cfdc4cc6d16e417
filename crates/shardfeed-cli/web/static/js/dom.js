/** Builds DOM nodes. Strings always become text nodes, so user content is never parsed as HTML. */

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | boolean | undefined>} attributes `false` and `undefined` are omitted.
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) {
      element.setAttribute(name, value === true ? "" : value);
    }
  }
  setChildren(element, ...children);
  return element;
}

/**
 * Creates a `div`.
 * @param {string} className
 * @param {Child[]} children
 */
export function createContainer(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

/**
 * Creates a card with a heading.
 * @param {string} title
 * @param {Child[]} children
 */
export function createSection(title, ...children) {
  return createElement(
    "section",
    { class: "card stack" },
    createElement("h2", {}, title),
    ...children,
  );
}

/** @param {string} text */
export function createHint(text) {
  return createElement("p", { class: "muted" }, text);
}

/**
 * Replaces the children of `element`, skipping falsy ones.
 * @param {Element} element
 * @param {Child[]} children
 */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flatMap((child) => (child ? [child] : [])));
}

/**
 * Returns a function that renders a value into `element` only if the value changed, so that a
 * refresh does not reset focus or selection.
 * @template Value
 * @param {Element} element
 * @param {(value: Value) => Child[]} renderValue
 * @returns {(value: Value) => void}
 */
export function createRenderer(element, renderValue) {
  let renderedJson = "";
  return (value) => {
    const json = JSON.stringify(value);
    if (json !== renderedJson) {
      renderedJson = json;
      setChildren(element, ...renderValue(value));
    }
  };
}
