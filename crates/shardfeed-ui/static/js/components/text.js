/** Text written by users: links are clickable, and long text is collapsed. */

import { translate } from "../i18n.js";
import { splitAtUrls } from "../links.js";
import { html, useState } from "../ui.js";

/** A link to a screen of this app at any origin, where the reader would have no account. */
const APP_LINK_PATTERN = /^https?:\/\/[^/]+\/(#\/(?:users|posts|groups|members)\/[0-9a-f]{64})$/i;
const MAX_COLLAPSED_CHARACTERS = 400;
const MAX_COLLAPSED_LINES = 10;

/** @param {string} url */
function renderUrl(url) {
  const route = APP_LINK_PATTERN.exec(url)?.[1];
  return route
    ? html`<a href=${route}>${url}</a>`
    : html`<a href=${url} target="_blank" rel="noopener noreferrer">${url}</a>`;
}

/** @param {{text: string, isExpanded?: boolean}} props */
export function UserText({ text, isExpanded = false }) {
  const [isOpen, setOpen] = useState(isExpanded);
  const isLong =
    text.length > MAX_COLLAPSED_CHARACTERS ||
    text.split("\n", MAX_COLLAPSED_LINES + 1).length > MAX_COLLAPSED_LINES;
  const parts = splitAtUrls(text).map((part, index) => (index % 2 === 1 ? renderUrl(part) : part));
  return html`
    <p class="text ${isLong && !isOpen ? "collapsed" : ""}" dir="auto">${parts}</p>
    ${isLong && html`<button type="button" class="link" onClick=${() => setOpen(!isOpen)}>${translate(isOpen ? "collapse" : "expand")}</button>`}`;
}
