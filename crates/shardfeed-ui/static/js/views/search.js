/** Search over the posts and messages on this device, or within one chat. */

import { fetchList } from "../api.js";
import { getEntryKey, renderBody, renderPost } from "../components/entry.js";
import { renderList, useList } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { renderUserLink } from "../components/user.js";
import { readString } from "../content.js";
import { formatTimestamp, translate } from "../i18n.js";
import { getViewState } from "../navigation.js";
import { html, useState } from "../ui.js";

/** @param {Entry} entry */
function renderResult(entry) {
  if (entry.purpose === "posts") return renderPost(entry);
  if (entry.purpose === "profile") {
    return html`<div class="card">${renderUserLink(entry.author, entry.author_name, readString(entry.content.about))}</div>`;
  }
  return html`
    <article class="card post stack">
      ${renderUserLink(entry.author, entry.author_name, formatTimestamp(entry.timestamp), entry.group_id ?? undefined)}
      ${renderBody(entry)}
      <footer class="row">
        <a class="button borderless" href="#/groups/${entry.group_id}/${entry.entry_id}">${translate("openConversation")}</a>
      </footer>
    </article>`;
}

/**
 * Lists each matching person once, then the posts and messages by time, newest first.
 * @param {string} text
 * @param {string | null} group_id
 * @param {number} itemCount
 * @returns {Promise<Page<Entry>>}
 */
async function fetchResults(text, group_id, itemCount) {
  if (!text) return { items: [], hasMore: false };
  /** @type {Page<Entry>} */
  const { items, hasMore } = await fetchList(
    "/v1/search",
    "entries",
    { q: text, group_id, order: "newest" },
    itemCount,
  );
  const profiles = items.filter((entry) => entry.purpose === "profile").reverse();
  const people = new Map(profiles.map((entry) => [entry.author, entry])).values();
  const texts = items.filter((entry) => entry.group_id || entry.purpose === "posts");
  return {
    items: [...people, ...texts.sort((left, right) => right.timestamp - left.timestamp)],
    hasMore,
  };
}

/** @param {{id: string | null}} props `id` is the only chat to search. */
export function SearchView({ id }) {
  const state = getViewState("search", { text: "" });
  const [text, setText] = useState(state.text);
  const results = useList(`results/${text}`, (count) => fetchResults(text, id, count));
  /** @param {SubmitEvent & {currentTarget: HTMLFormElement}} event */
  const runSearch = (event) => {
    event.preventDefault();
    state.text = String(new FormData(event.currentTarget).get("text")).trim();
    setText(state.text);
  };
  const label = translate(id ? "searchChat" : "searchHint");
  return html`
    <${Screen} title=${translate("search")} parentHash=${id ? `#/groups/${id}` : "#/"}>
      <form class="row" onSubmit=${runSearch}>
        <input name="text" type="search" maxlength="200" placeholder=${label} aria-label=${label} defaultValue=${text} />
        <button class="primary">${translate("search")}</button>
      </form>
      ${renderList(results, { getKey: getEntryKey, renderItem: renderResult, empty: text && translate("emptySearch") })}
    <//>`;
}
