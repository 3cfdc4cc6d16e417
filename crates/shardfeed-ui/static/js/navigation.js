/** Routes, history entries, and the scroll position of each. */

import { readId } from "./content.js";

/** How close to an end of the page counts as being at it. */
const EDGE_PIXELS = 24;
const MAX_SAVED_VIEWS = 50;
const START_LINK_KEY = "shardfeed.openedStartLink";

/**
 * `offset` is that of the item with `key`, or of its part that matches `selector`.
 * @typedef {"top" | "bottom" | {key: string, offset: number, selector?: string}} ScrollPosition
 */

/** What each recent view restores when the user returns. @type {Map<string, Map<string, any>>} */
const savedViews = new Map();

/** Parses `#/NAME/ID/SECOND_ID`. Another app may have included the text after a link, such as `。`. */
export function getRoute() {
  const [, name = "", id, secondId] = location.hash
    .toLowerCase()
    .split(/[^#/\w]/)[0]
    .split("/");
  return { name, id: readId(id), secondId: readId(secondId) };
}

/**
 * Marks a new history entry, which tells it apart from one that the user returns to.
 * @param {string} previousHash The screen that the user came from; empty at the start.
 */
export function markHistoryEntry(previousHash) {
  if (!history.state) history.replaceState({ key: String(Math.random()), previousHash }, "");
}

/** Whether this is an app on the home screen of iOS, which starts at the link that it was added from. */
function isIosHomeScreenApp() {
  return Boolean(/** @type {{standalone?: boolean}} */ (navigator).standalone);
}

/** Remembers the first link that such an app shows. */
export function recordStartLink() {
  const { name, id } = getRoute();
  if (isIosHomeScreenApp() && (id || name === "enrol") && !localStorage.getItem(START_LINK_KEY))
    localStorage.setItem(START_LINK_KEY, location.hash);
}

/** Opens the home screen instead of that link at each later launch. A reload keeps `history.state`. */
export function skipOpenedStartLink() {
  if (!history.state && location.hash === localStorage.getItem(START_LINK_KEY))
    history.replaceState(null, "", "#/");
}

/** Whether the user opened the current screen from one that shows a private chat. */
export function isOpenedFromChat() {
  return /^#\/(chats|groups|members|reports|search)/.test(history.state?.previousHash ?? "");
}

/** A tab has one state. A screen with an id has one per visit, so a chat opens at what is new. */
export function getViewKey() {
  const { name, id } = getRoute();
  return id ? `${location.hash}/${history.state?.key}` : name;
}

/**
 * Returns the current view's object with `name`, which outlives the view's components.
 * @template {object} State
 * @param {string} name
 * @param {State} initialState
 * @returns {State}
 */
export function getViewState(name, initialState) {
  const states = savedViews.get(getViewKey()) ?? new Map();
  savedViews.delete(getViewKey());
  savedViews.set(getViewKey(), states);
  if (savedViews.size > MAX_SAVED_VIEWS) savedViews.delete([...savedViews.keys()][0]);
  if (!states.has(name)) states.set(name, initialState);
  return states.get(name);
}

/**
 * Returns the function that opens a screen after a slow call. It does nothing if the user has left
 * the current screen meanwhile.
 */
export function prepareNavigation() {
  const startHash = location.hash;
  return (/** @type {string} */ hash) => {
    if (location.hash === startHash) location.hash = hash;
  };
}

/** @param {string} parentHash Where to go if the user arrived here from outside the app. */
export function goBack(parentHash) {
  if (history.state?.previousHash) history.back();
  else location.hash = parentHash;
}

/** Keeps what the user reads in the same position while content loads, arrives or changes size. */
export class ScrollKeeper {
  /** @type {HTMLElement | undefined} */
  #element;
  #appliedTop = 0;
  /** @type {ScrollPosition} */
  position = "top";
  /** Whether the end of the page follows new content, as in a chat that shows its last message. */
  followsEnd = false;

  /**
   * @param {HTMLElement} element The scroll container. Its items have a `data-key` attribute.
   * @returns {() => void} Detaches from the element.
   */
  attach(element) {
    this.#element = element;
    const observer = new ResizeObserver(() => this.restore());
    for (const observed of [element, ...element.children]) observer.observe(observed);
    element.addEventListener("scroll", () => this.#record(element));
    return () => observer.disconnect();
  }

  /** @param {ScrollPosition} position */
  scrollTo(position) {
    this.position = position;
    if (this.#element) this.#appliedTop = this.#element.scrollTop;
    this.restore();
  }

  isAtEnd() {
    const element = this.#element;
    return (
      !!element && element.scrollHeight - element.scrollTop - element.clientHeight < EDGE_PIXELS
    );
  }

  /**
   * Returns the keys of the items that are on the screen.
   * @param {string} [selector] Omits an item in which this element ends below the screen.
   */
  listVisibleKeys(selector) {
    const element = this.#element;
    if (!element?.isConnected) return new Set();
    const items = element.querySelectorAll("[data-key]");
    // A binary search for the first item whose end is below the top of the screen.
    let start = 0;
    for (let end = items.length; start < end;) {
      const middle = (start + end) >> 1;
      if (measureOffset(items[middle], element) + items[middle].clientHeight > 0) end = middle;
      else start = middle + 1;
    }
    const keys = new Set();
    for (let index = start; index < items.length; index++) {
      const part = selector && items[index].querySelector(selector);
      const offset = part
        ? measureOffset(part, element) + part.clientHeight - EDGE_PIXELS
        : measureOffset(items[index], element);
      if (offset >= element.clientHeight) break;
      keys.add(items[index].getAttribute("data-key"));
    }
    return keys;
  }

  restore() {
    const { position } = this;
    const element = this.#element;
    if (!element?.isConnected) return;
    if (position === "top") element.scrollTop = 0;
    else if (position === "bottom") element.scrollTop = element.scrollHeight;
    else {
      const item = this.#findItem(position.key);
      const part = (position.selector && item?.querySelector(position.selector)) || item;
      if (part) element.scrollTop += measureOffset(part, element) - position.offset;
    }
    this.#appliedTop = element.scrollTop;
  }

  /** Records a scroll by the user whose event has not fired yet. Call it before changing items. */
  recordPendingScroll() {
    if (this.#element?.isConnected) this.#record(this.#element);
  }

  /** Holds the first visible item in place, also at an end of the page. */
  holdVisibleItem() {
    const [key] = this.listVisibleKeys();
    const item = key && this.#findItem(key);
    if (item && this.#element) this.position = { key, offset: measureOffset(item, this.#element) };
  }

  /** @param {HTMLElement} element */
  #record(element) {
    if (element.scrollTop === this.#appliedTop) return;
    this.#appliedTop = element.scrollTop;
    if (this.followsEnd && this.isAtEnd()) this.position = "bottom";
    else if (element.scrollTop === 0) this.position = "top";
    else this.holdVisibleItem();
  }

  /** @param {string} key */
  #findItem(key) {
    return this.#element?.querySelector(`[data-key="${CSS.escape(key)}"]`);
  }
}

/**
 * @param {Element} item
 * @param {Element} container
 */
function measureOffset(item, container) {
  return item.getBoundingClientRect().top - container.getBoundingClientRect().top;
}

/** Returns the keeper of the current view. */
export function getScrollKeeper() {
  return getViewState("scroll", new ScrollKeeper());
}
