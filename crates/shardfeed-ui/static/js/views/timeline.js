/** The home timeline and a post with its thread. */

import { fetchJson, fetchList } from "../api.js";
import { Composer } from "../components/composer.js";
import {
  renderButton,
  renderHint,
  renderIconLink,
  renderLink,
  renderNotice,
} from "../components/controls.js";
import { getEntryKey, renderPost } from "../components/entry.js";
import { renderList, useTimeline } from "../components/list.js";
import { Screen } from "../components/screen.js";
import { readId } from "../content.js";
import { getDraft } from "../drafts.js";
import { translate } from "../i18n.js";
import { getScrollKeeper, getViewState } from "../navigation.js";
import { status, useQuery } from "../session.js";
import { html, useMemo, useState } from "../ui.js";
import { DefaultMirrorCard } from "./mirrors.js";
import { fetchRecoveryPhrase } from "./recovery.js";

async function fetchReminders() {
  const [phrase, forks, devices, late] = await Promise.all([
    fetchRecoveryPhrase(),
    fetchList("/v1/forks", "forks", {}, 1),
    fetchList("/v1/devices", "devices"),
    fetchList("/v1/late-entries", "entries", {}, 1),
  ]);
  const isPrimary = devices.items.some((device) => device.is_local && device.is_primary);
  const needsReview =
    late.items.length > 0 ||
    devices.items.some((device) => device.needs_review && !device.is_local);
  /** @type {[boolean, import("../i18n.js").MessageKey, string][]} */
  const reminders = [
    [status.peers.length === 0, "relayReminder", "#/network"],
    [phrase !== null, "backupReminder", "#/recovery"],
    [needsReview, "reviewReminder", "#/devices"],
    [
      isPrimary && devices.items.some((device) => device.is_replaced),
      "replacedReminder",
      "#/devices",
    ],
    [forks.items.length > 0, "forkReminder", "#/network"],
  ];
  return reminders.filter(([isDue]) => isDue);
}

export function TimelineView() {
  const reminders = useQuery(fetchReminders) ?? [];
  const posts = useTimeline({});
  const keeper = useMemo(getScrollKeeper, []);
  const [isScrolled, setScrolled] = useState(keeper.position !== "top");
  /** The time of the newest post when the user was last at the top. */
  const seen = getViewState("seen", { clock: 0 });
  const { entry_id: entryId = "", logical_clock: clock = 0 } = posts.items?.[0] ?? {};
  if (keeper.position === "top" || keeper.listVisibleKeys().has(entryId)) seen.clock = clock;
  const hasNewPosts = clock > seen.clock;
  const showNewest = () => {
    if (posts.loadPrevious) posts.moveTo(null);
    keeper.scrollTo("top");
  };
  const footer =
    isScrolled &&
    (hasNewPosts || posts.loadPrevious) &&
    renderButton(translate(hasNewPosts ? "newPosts" : "newestPosts"), showNewest, "primary");
  const empty = [translate("emptyTimeline"), renderLink(translate("findPeopleAction"), "#/people")];
  return html`
    <${Screen} title=${translate("timeline")} actions=${renderIconLink("search", translate("search"), "#/search")} footer=${footer}
      handleScroll=${(/** @type {{currentTarget: Element}} */ event) => setScrolled(event.currentTarget.scrollTop > 200)}>
      ${reminders.map(([, key, href]) => renderNotice(translate(key), renderLink(translate("view"), href)))}
      <${DefaultMirrorCard} isQuestionOnly />
      ${!status.is_removed && html`<${Composer} scope="posts" placeholder=${translate("writePost")} submitLabel=${translate("post")} handleSent=${showNewest} />`}
      ${renderList(posts, { getKey: getEntryKey, renderItem: renderPost, empty })}
    <//>`;
}

/** @param {{id: string}} props */
export function ThreadView({ id }) {
  /** @type {{thread?: PostThread, author?: string, hasComposer?: boolean}} */
  const state = getViewState("thread", {});
  const keeper = useMemo(getScrollKeeper, []);
  useQuery(async () => {
    const thread = await fetchJson(`/v1/threads/${id}`);
    if (!state.thread?.ancestors.length && thread.ancestors.length > 0)
      keeper.scrollTo({ key: id, offset: 80 });
    state.thread = thread;
  });
  const { ancestors = [], entry, replies, is_truncated } = state.thread ?? {};
  const posts = [...ancestors, ...(entry ? [entry] : [])];
  const authorNames = new Map(
    [...posts, ...(replies ?? [])].map((post) => [post.entry_id, post.author_name]),
  );
  /** @param {Entry} reply */
  const renderReply = (reply) => {
    const parentId = readId(reply.content.reply_to) ?? id;
    const name = authorNames.get(parentId) ?? translate("unnamedUser");
    if (parentId === id) return renderPost(reply, { context: false });
    return html`<div class="replies">${renderPost(reply, { context: renderHint(translate("replyTo", { name })) })}</div>`;
  };
  const missingPost = html`<p class="card empty">${translate("missingPost")}</p>`;
  const draft = getDraft(id);
  state.author ??= entry?.author;
  // A reply that is being written outlives the deletion of its post.
  state.hasComposer ||= Boolean(entry || (state.thread && (draft.text || draft.files.length > 0)));
  const footer =
    state.hasComposer &&
    !status.is_removed &&
    html`
    <${Composer} scope=${id} placeholder=${translate("writeReply")} submitLabel=${translate("reply")}
      extraContent=${{ reply_to: id, reply_to_author: state.author }} handleSent=${() => keeper.scrollTo("bottom")} />`;
  const list = (/** @type {Entry[] | undefined} */ items) => ({ items, loadNext: undefined });
  return html`
    <${Screen} title=${translate("thread")} parentHash="#/" footer=${footer}>
      ${(entry === null || readId(posts[0]?.content.reply_to)) && missingPost}
      ${renderList(list(posts), { getKey: getEntryKey, renderItem: (post) => renderPost(post, { context: false, isExpanded: post === entry }) })}
      <div class="replies">${renderList(list(replies), { getKey: getEntryKey, renderItem: renderReply, empty: translate("emptyReplies") })}</div>
      ${is_truncated && renderHint(translate("truncatedThread"))}
    <//>`;
}
