/** Paged lists. A refresh reloads what the user sees, so the node's rules decide what is in it. */

import { fetchList, ignoreNotFound } from "../api.js";
import { translate } from "../i18n.js";
import { getScrollKeeper, getViewState } from "../navigation.js";
import { useQuery } from "../session.js";
import { html, useEffect, useMemo, useRef, useState } from "../ui.js";

const PAGE_SIZE = 30;
/** Entries farther than this from the last reload are dropped, which bounds the cost of a render. */
const MAX_KEPT_DISTANCE = 350;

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
 * A contiguous range of a timeline. A reload fetches one page on each side of one entry, so its cost
 * does not depend on how much is loaded.
 */
class TimelineRange {
  /** @type {Entry[] | undefined} Newest first. An unchanged entry stays the same object. */
  entries;
  hasOlder = false;
  hasNewer = false;
  lacksHistory = false;
  /** The entry around which the last reload fetched. @type {string | null} */
  centerId;
  #lastReload = Promise.resolve();

  /**
   * @param {import("../api.js").Parameters} parameters
   * @param {string | null} centerId `null` for the newest entry.
   */
  constructor(parameters, centerId) {
    this.parameters = parameters;
    this.centerId = centerId;
  }

  /** @param {string | null | undefined} entryId */
  findIndex(entryId) {
    return this.entries?.findIndex((entry) => entry.entry_id === entryId) ?? -1;
  }

  /**
   * Reloads around an entry, and adds what has arrived above the range. Reloads run in turn.
   * @param {() => string | null} selectCenter Returns `null` for the newest entry.
   */
  reload(selectCenter) {
    const reload = this.#lastReload.then(async () => {
      this.centerId = await this.#fetchAround(selectCenter());
      this.#dropDistantEntries();
      if (!this.hasNewer && this.findIndex(this.centerId) >= PAGE_SIZE)
        await this.#fetchAround(this.entries?.[0].entry_id ?? null);
    });
    this.#lastReload = reload.catch(() => {});
    return reload;
  }

  #dropDistantEntries() {
    const { entries = [] } = this;
    const index = this.findIndex(this.centerId);
    const [start, end] = [Math.max(index - MAX_KEPT_DISTANCE, 0), index + MAX_KEPT_DISTANCE];
    this.hasNewer ||= start > 0;
    this.hasOlder ||= end < entries.length;
    this.entries = entries.slice(start, end);
  }

  /**
   * @param {string | null} centerId
   * @returns {Promise<string | null>} The entry used instead, if that one was deleted or hidden.
   */
  async #fetchAround(centerId) {
    /** @type {(order: "newest" | "oldest") => Promise<Page<Entry> | null>} */
    const fetchSide = (order) =>
      fetchList(
        "/v1/timeline",
        "entries",
        { ...this.parameters, order, from: centerId, include_excerpts: true },
        PAGE_SIZE,
      ).catch(ignoreNotFound);
    const [older, newer] = await Promise.all([
      fetchSide("newest"),
      centerId ? fetchSide("oldest") : { items: [], hasMore: false },
    ]);
    if (older && newer) {
      const newerEntries = newer.items.filter((entry) => entry.entry_id !== centerId).reverse();
      this.#mergeEntries([...newerEntries, ...older.items], newer.hasMore, older.hasMore);
      this.lacksHistory = Boolean(older.lacksHistory);
      return centerId ?? older.items[0]?.entry_id ?? null;
    }
    const index = this.findIndex(centerId);
    this.entries = (centerId && this.entries?.filter((entry) => entry.entry_id !== centerId)) || [];
    return (
      centerId && this.#fetchAround((this.entries[index] ?? this.entries.at(-1))?.entry_id ?? null)
    );
  }

  /**
   * Replaces a section by `fetched`. What lies beyond an end is kept only if it adjoins that end.
   * @param {Entry[]} fetched
   * @param {boolean} hasNewer
   * @param {boolean} hasOlder
   */
  #mergeEntries(fetched, hasNewer, hasOlder) {
    const { entries = [] } = this;
    const [first, last] = [fetched[0], fetched.at(-1)].map((entry) =>
      this.findIndex(entry?.entry_id),
    );
    const fetchedIds = new Set(fetched.map((entry) => entry.entry_id));
    const isOutside = (/** @type {Entry} */ entry) => !fetchedIds.has(entry.entry_id);
    const before = hasNewer && first >= 0 ? entries.slice(0, first).filter(isOutside) : [];
    const after = hasOlder && last >= 0 ? entries.slice(last + 1).filter(isOutside) : [];
    if (before.length === 0) this.hasNewer = hasNewer;
    if (after.length === 0) this.hasOlder = hasOlder;
    const previous = new Map(
      entries.filter((entry) => !isOutside(entry)).map((entry) => [JSON.stringify(entry), entry]),
    );
    this.entries = [
      ...before,
      ...fetched.map((entry) => previous.get(JSON.stringify(entry)) ?? entry),
      ...after,
    ];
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
  const keeper = useMemo(getScrollKeeper, []);
  /** The end of the range at which the user asked for more. */
  const requestedId = useRef(/** @type {string | undefined} */ (undefined));
  const findVisibleId = () => {
    // A reader at the top of a feed stays with the newest entry. The top of a chat is its oldest.
    if (keeper.position === "top" && !parameters.group_id && !range.hasNewer) return null;
    const keys = [...keeper.listVisibleKeys()].filter((key) => range.findIndex(key) >= 0);
    return keys[keys.length >> 1] ?? range.centerId;
  };
  useQuery(() => {
    const entryId = requestedId.current;
    requestedId.current = undefined;
    return range.reload(() => entryId ?? findVisibleId());
  }, [revision]);
  /** @param {string | undefined} entryId */
  const loadAround = (entryId) => {
    requestedId.current = entryId;
    setRevision((value) => value + 1);
  };
  useEffect(() => {
    // Entries far from the last reload may be outdated.
    const reloadIfMoved = () => {
      const entryId = findVisibleId();
      if (Math.abs(range.findIndex(entryId) - range.findIndex(range.centerId)) < PAGE_SIZE / 2)
        return;
      range.centerId = entryId;
      setRevision((value) => value + 1);
    };
    document.addEventListener("scroll", reloadIfMoved, true);
    return () => document.removeEventListener("scroll", reloadIfMoved, true);
  }, [range]);
  return {
    items: range.entries,
    lacksHistory: range.lacksHistory,
    loadNext: range.hasOlder ? () => loadAround(range.entries?.at(-1)?.entry_id) : undefined,
    loadPrevious: range.hasNewer ? () => loadAround(range.entries?.[0]?.entry_id) : undefined,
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
      html`<${Row} key=${getKey(item)} itemKey=${getKey(item)} item=${item} renderItem=${renderItem} />`,
  );
  return html`
    ${isReversed ? end : previous}
    <div class=${className}>${isReversed ? rows.reverse() : rows}</div>
    ${isReversed ? previous : end}`;
}

/**
 * Renders again only for another item, function or date, so a function that is passed twice must
 * depend on nothing else.
 * @param {{itemKey: string, item: unknown, renderItem: (item: unknown) => Child}} props
 */
function Row({ itemKey, item, renderItem }) {
  return useMemo(
    () => html`<div data-key=${itemKey} class="item">${renderItem(item)}</div>`,
    [item, renderItem, new Date().toDateString()],
  );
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
