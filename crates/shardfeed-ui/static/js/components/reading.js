/** Decides which messages of an open chat count as read. */

import { ignoreNotFound } from "../api.js";
import { reportError } from "../errors.js";
import { getScrollKeeper, getViewState } from "../navigation.js";
import { sendChange } from "../session.js";
import { useLayoutEffect, useMemo, useState } from "../ui.js";

/** Each mark is sent to the user's other devices, so scrolling sends at most one in this time. */
const MARK_INTERVAL_MS = 1500;

/**
 * Marks the chat as read up to the last message whose end is visible, but never past an unread
 * message that was not on the user's way: one that was delayed, or that a burst pushed above the
 * screen. Nothing is read while the page is hidden or a dialog covers the chat.
 * @param {Chat} chat
 * @param {import("./list.js").ListWindow<Entry>} messages Newest first.
 */
export function useReadTracking(chat, { items = [], loadPrevious }) {
  const keeper = useMemo(getScrollKeeper, []);
  /**
   * `passedIds` holds the messages that have been on the screen or below it. `unmarkedId` is the last
   * message that was read since the last mark. `unloadedId` is the last message that was below the
   * loaded ones.
   */
  const state = getViewState("reading", {
    passedIds: new Set(),
    isMarking: false,
    unmarkedId: "",
    unloadedId: "",
  });
  const [isAtNewest, setAtNewest] = useState(true);
  const [hasMissedUnread, setMissedUnread] = useState(false);
  const [, setMarkCount] = useState(0);
  const firstUnreadId = chat.first_unread_entry_id;
  keeper.followsEnd = !loadPrevious;

  async function sendMark() {
    const entryId = state.unmarkedId;
    state.unmarkedId = "";
    if (entryId)
      await sendChange("DELETE", `/v1/unread/${chat.group_id}?through=${entryId}`)
        .catch(ignoreNotFound)
        .catch(reportError);
  }
  useLayoutEffect(() => {
    document.addEventListener("visibilitychange", sendMark);
    return () => {
      document.removeEventListener("visibilitychange", sendMark);
      sendMark();
    };
  }, []);

  /** @param {number} index */
  async function markReadThrough(index) {
    if (!items.slice(0, index).some((entry) => entry.entry_id === state.unmarkedId))
      state.unmarkedId = items[index].entry_id;
    if (state.isMarking) return;
    state.isMarking = true;
    await sendMark();
    await new Promise((resolve) => setTimeout(resolve, MARK_INTERVAL_MS));
    state.isMarking = false;
    setMarkCount((count) => count + 1);
  }

  function reviewPosition() {
    const readableKeys = keeper.listVisibleKeys("article");
    const newestIndex = items.findIndex((entry) => readableKeys.has(entry.entry_id));
    const isAtEnd = !loadPrevious && keeper.isAtEnd();
    setAtNewest(isAtEnd || items.length === 0);
    if (items.length === 0 || document.hidden || document.querySelector("dialog[open]")) return;
    if (isAtEnd && newestIndex === 0) keeper.position = "bottom";
    const shownKeys = keeper.listVisibleKeys();
    const oldestIndex = items.findLastIndex((entry) => shownKeys.has(entry.entry_id));
    for (const entry of items.slice(0, oldestIndex + 1)) state.passedIds.add(entry.entry_id);
    if (loadPrevious) state.unloadedId = chat.last_message?.entry_id ?? "";
    const unreadIndex = items.findIndex((entry) => entry.entry_id === firstUnreadId);
    const isPassed = state.passedIds.has(firstUnreadId);
    // A message that has just arrived is counted before it is listed.
    const isListCurrent =
      Boolean(loadPrevious) ||
      items.some((entry) => entry.entry_id === chat.last_message?.entry_id);
    setMissedUnread(Boolean(firstUnreadId) && !isPassed && isListCurrent);
    if (!isPassed || newestIndex < 0 || (unreadIndex >= 0 && unreadIndex < newestIndex)) return;
    // The first unread message may only await its mark, with a burst that nobody saw after it.
    const candidates = items.slice(0, unreadIndex < 0 ? items.length : unreadIndex + 1);
    const unloadedIndex = items.findIndex((entry) => entry.entry_id === state.unloadedId);
    const missedIndex = candidates.findLastIndex(
      (entry, index) =>
        !state.passedIds.has(entry.entry_id) && (unloadedIndex < 0 || index < unloadedIndex),
    );
    if (missedIndex + 1 < candidates.length)
      markReadThrough(Math.max(newestIndex, missedIndex + 1));
    else setMissedUnread(true);
  }
  useLayoutEffect(() => {
    reviewPosition();
    // The `close` event of a dialog does not bubble.
    document.addEventListener("close", reviewPosition, true);
    return () => document.removeEventListener("close", reviewPosition, true);
  });
  return { isAtNewest, hasMissedUnread, reviewPosition };
}
