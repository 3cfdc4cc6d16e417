/** A paged list that updates in place. */

import { createContainer, createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { createButton } from "./controls.js";

const PAGE_SIZE = 30;

/**
 * @template Item
 * @typedef {object} ListOptions
 * @property {(itemCount: number) => Promise<{items: Item[], hasMore: boolean}>} fetchItems
 * @property {(item: Item) => HTMLElement} renderItem
 * @property {string} [emptyText]
 * @property {boolean} [isReversed] Shows the first item at the bottom, as in a conversation.
 */

/**
 * An unchanged item keeps its element on refresh, which preserves focus, selection and scrolling.
 * @template Item
 * @param {ListOptions<Item>} options
 */
export function createList({ fetchItems, renderItem, emptyText, isReversed }) {
  let itemCount = PAGE_SIZE;
  let latestRequestId = 0;
  /** @type {Map<string, HTMLElement>} */
  let elementsByJson = new Map();

  const container = createContainer("items stack");
  const placeholder = createElement("p", { class: "empty", hidden: true }, emptyText);
  const moreButton = createButton(translate("showMore"), async () => {
    const firstElement = container.firstElementChild;
    itemCount += PAGE_SIZE;
    await refresh();
    if (isReversed) firstElement?.scrollIntoView({ block: "center" });
  });
  moreButton.hidden = true;
  const children = isReversed ? [moreButton, container] : [container, moreButton];

  async function refresh() {
    const requestId = ++latestRequestId;
    const { items, hasMore } = await fetchItems(itemCount);
    if (requestId !== latestRequestId) return;
    elementsByJson = new Map(
      items.map((item) => {
        const json = JSON.stringify(item);
        return [json, elementsByJson.get(json) ?? renderItem(item)];
      }),
    );
    const elements = [...elementsByJson.values()];
    updateChildren(container, isReversed ? elements.reverse() : elements);
    placeholder.hidden = items.length > 0 || !emptyText;
    moreButton.hidden = !hasMore;
  }

  return { element: createContainer("stack", ...children, placeholder), refresh };
}

/**
 * Makes `elements` the children of `container` without detaching those that are already in order.
 * @param {HTMLElement} container
 * @param {Element[]} elements
 */
function updateChildren(container, elements) {
  const retained = new Set(elements);
  for (const child of [...container.children]) {
    if (!retained.has(child)) child.remove();
  }
  let next = container.firstElementChild;
  for (const element of elements) {
    if (element === next) next = element.nextElementSibling;
    else container.insertBefore(element, next);
  }
}
