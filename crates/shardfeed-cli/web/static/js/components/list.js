/** Paged lists. A refresh reloads the loaded range, so the node's rules decide what is in it. */

import { fetchList, ignoreNotFound } from "../api.js";
import { translate } from "../i18n.js";
import { getScrollKeeper, getViewState } from "../navigation.js";
import { useQuery } from "../session.js";
import { html, useEffect, useMemo, useRef, useState } from "../ui.js";

const PAGE_SIZE = 30;

/**
 * The loaded part of a list, first item first.
 * @template Item
 * @typedef {object} ListWindow
 * @property {Item[] | undefined} items `undefined` until the first response.
 * @property {(() => void) | undefined} loadNext Set if there are items after the last.
 * @property {boolean} [lacksHistory] Whether more items will arrive after the last.
 * @property {(() => void) | undefined} [loadPrevious] Set if there are items before the first.
 */

/**
 * Loads a list from its start.
 * @template Item
 * @param {string} name Identifies the list within the view. A new name starts a new list.
 * @param {(itemCount: number) => Promise<Page<Item>>} fetchItems
 * @returns {ListWindow<Item>}
 */
export function useList(name, fetchItems) {
  /** @type {{itemCount: number, page?: Page<Item>}} */
  const state = useMemo(() => getViewState(name, { itemCount: PAGE_SIZE }), [name]);
  const [, setItemCount] = useState(0);
  useQuery(async () => {
    const { itemCount } = state;
    const page = await fetchItems(itemCount);
    if (itemCount === state.itemCount) state.page = page;
  }, [name, state.itemCount]);
  const loadNext = () => {
    state.itemCount += PAGE_SIZE;
    setItemCount(state.itemCount);
  };
  return { items: state.page?.items, loadNext: state.page?.hasMore ? loadNext : undefined };
}

/**
 * The range of a timeline around one entry. Entries that arrive extend it and displace none.
 */
class TimelineRange {
  /** @type {Entry[] | undefined} Newest first. */
  entries;
  hasOlder = false;
  hasNewer = false;
  lacksHistory = false;
  olderCount = PAGE_SIZE;
  newerCount = PAGE_SIZE;

  /**
   * @param {import("../api.js").Parameters} parameters
   * @param {string | null} anchorId `null` for the newest entry.
   */
  constructor(parameters, anchorId) {
    this.parameters = parameters;
    this.anchorId = anchorId;
  }

  /**
   * @param {"newest" | "oldest"} order
   * @param {number} entryCount
   * @returns {Promise<Page<Entry> | null>} `null` if the anchor was deleted or hidden.
   */
  #fetchSide(order, entryCount) {
    const parameters = { ...this.parameters, order, from: this.anchorId };
    return fetchList("/v1/timeline", "entries", parameters, entryCount).catch(ignoreNotFound);
  }

  /** @returns {Promise<TimelineRange>} */
  async reload() {
    const { anchorId, entries = [] } = this;
    const [older, newer] = await Promise.all([
      this.#fetchSide("newest", this.olderCount + PAGE_SIZE),
      anchorId ? this.#fetchSide("oldest", this.newerCount) : { items: [], hasMore: false },
    ]);
    if (anchorId !== this.anchorId) return this;
    if (!older || !newer) {
      if (!anchorId) return Object.assign(this, { entries: [] });
      const index = entries.findIndex((entry) => entry.entry_id === anchorId);
      this.entries = entries.filter((entry) => entry.entry_id !== anchorId);
      this.anchorId = (this.entries[index] ?? this.entries.at(-1))?.entry_id ?? null;
      return this.reload();
    }
    const lastIndex = older.items.findIndex((entry) => entry.entry_id === entries.at(-1)?.entry_id);
    this.olderCount = Math.max(this.olderCount, lastIndex + 1);
    this.hasOlder = older.hasMore || older.items.length > this.olderCount;
    this.hasNewer = newer.hasMore;
    this.lacksHistory = Boolean(older.lacksHistory);
    if (!newer.hasMore) this.newerCount = newer.items.length + PAGE_SIZE;
    const newerEntries = newer.items.filter((entry) => entry.entry_id !== anchorId).reverse();
    this.entries = [...newerEntries, ...older.items.slice(0, this.olderCount)];
    this.anchorId ??= this.entries[0]?.entry_id ?? null;
    return this;
  }
}

/**
 * Loads a timeline, newest first, in both directions from `anchorId`.
 * @param {import("../api.js").Parameters} parameters
 * @param {string | null} anchorId
 * @returns {ListWindow<Entry> & {moveTo: (anchorId: string | null) => void}}
 */
export function useTimeline(parameters, anchorId = null) {
  const state = useMemo(
    () => getViewState("timeline", { range: new TimelineRange(parameters, anchorId) }),
    [],
  );
  const [revision, setRevision] = useState(0);
  const { range } = state;
  useQuery(() => range.reload(), [revision]);
  /** @param {"olderCount" | "newerCount"} count */
  const extendRange = (count) => () => {
    range[count] += PAGE_SIZE;
    setRevision((value) => value + 1);
  };
  return {
    items: range.entries,
    lacksHistory: range.lacksHistory,
    loadNext: range.hasOlder ? extendRange("olderCount") : undefined,
    loadPrevious: range.hasNewer ? extendRange("newerCount") : undefined,
    moveTo(newAnchorId) {
      state.range = new TimelineRange(parameters, newAnchorId);
      setRevision((value) => value + 1);
    },
  };
}

/**
 * @template Item
 * @param {ListWindow<Item>} list
 * @param {object} options
 * @param {(item: Item) => string} options.getKey
 * @param {(item: Item) => Child} options.renderItem
 * @param {Child} [options.empty] Shown instead of an empty list.
 * @param {boolean} [options.isReversed] Shows the first item at the bottom, as in a chat.
 * @param {string} [options.className]
 */
export function renderList(
  { items, loadNext, loadPrevious, lacksHistory },
  { getKey, renderItem, empty, isReversed, className = "stack" },
) {
  if (!items) return null;
  if (items.length === 0 && !loadNext && !lacksHistory)
    return empty && html`<div class="empty stack">${empty}</div>`;
  const [previous, next] = [loadPrevious, loadNext].map(
    (load) => load && html`<${MoreButton} load=${load} itemCount=${items.length} />`,
  );
  const end =
    next ?? (lacksHistory && html`<p class="event muted">${translate("loadingHistory")}</p>`);
  const rows = items.map(
    (item) =>
      html`<div key=${getKey(item)} data-key=${getKey(item)} class="item">${renderItem(item)}</div>`,
  );
  return html`
    ${isReversed ? end : previous}
    <div class=${className}>${isReversed ? rows.reverse() : rows}</div>
    ${isReversed ? previous : end}`;
}

/**
 * Loads more items when it is pressed or scrolls into view.
 * @param {{load: () => void, itemCount: number}} props
 */
function MoreButton({ load, itemCount }) {
  const button = useRef(/** @type {HTMLElement | null} */ (null));
  const loadInPlace = () => {
    const keeper = getScrollKeeper();
    if (keeper.position === "top") keeper.holdVisibleItem();
    load();
  };
  useEffect(() => {
    const observer = new IntersectionObserver(([entry]) => entry.isIntersecting && loadInPlace());
    if (button.current) observer.observe(button.current);
    return () => observer.disconnect();
  }, [itemCount]);
  return html`<button ref=${button} class="borderless" onClick=${loadInPlace}>${translate("showMore")}</button>`;
}
