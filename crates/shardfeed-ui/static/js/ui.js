/** Preact with htm templates. A string in a template is always text, never HTML. */

import htm from "./vendor/htm.js";
import { h, render } from "./vendor/preact.js";

export { useEffect, useLayoutEffect, useMemo, useRef, useState } from "./vendor/hooks.js";
export { render } from "./vendor/preact.js";

export const html = htm.bind(h);

/**
 * Renders the whole page, in place of the splash screen.
 * @param {Child} content
 */
export function renderPage(content) {
  document.getElementById("splash")?.remove();
  render(content, document.body);
}
