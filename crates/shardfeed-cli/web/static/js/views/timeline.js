/** The home timeline and a post with its replies. */

import { fetchJson, fetchList, ignoreNotFound } from "../api.js";
import { createComposer } from "../components/composer.js";
import { createPost, createPostList } from "../components/entry.js";
import { createContainer, createElement, createRenderer } from "../dom.js";
import { translate } from "../i18n.js";
import { status } from "../session.js";
import { fetchRecoveryPhrase } from "./recovery.js";

/** @returns {View} */
export function createTimelineView() {
  const notices = createContainer("stack");
  const renderNotices = createRenderer(
    notices,
    (/** @type {boolean[]} */ [needsBackup, hasForks, isLinked]) => [
      !isLinked && createNotice(translate("unlinkedDevice"), "#/devices"),
      needsBackup && createNotice(translate("backupReminder"), "#/recovery"),
      hasForks && createNotice(translate("forkReminder"), "#/network"),
    ],
  );
  const posts = createPostList({}, translate("emptyTimeline"));
  return {
    title: translate("timeline"),
    children: [
      notices,
      createComposer({ placeholder: translate("writePost"), submitLabel: translate("post") }),
      posts.element,
    ],
    async refresh() {
      const [phrase, forks] = await Promise.all([
        fetchRecoveryPhrase(),
        fetchList("/v1/forks", "forks", {}, 1),
        posts.refresh(),
      ]);
      renderNotices([phrase !== null, forks.items.length > 0, status.is_linked]);
    },
  };
}

/**
 * @param {string} text
 * @param {string} href
 */
function createNotice(text, href) {
  return createElement(
    "p",
    { class: "notice" },
    text,
    " ",
    createElement("a", { href }, translate("view")),
  );
}

/**
 * @param {string} entryId
 * @returns {View}
 */
export function createThreadView(entryId) {
  const parent = createContainer("stack");
  const renderParent = createRenderer(parent, (/** @type {Entry | null} */ entry) => [
    entry ? createPost(entry) : createContainer("card empty", translate("missingPost")),
  ]);
  const replies = createPostList({ reply_to: entryId }, translate("emptyReplies"));
  return {
    title: translate("thread"),
    parentHash: "#/",
    children: [parent, createContainer("replies", replies.element)],
    footer: createComposer({
      placeholder: translate("writeReply"),
      submitLabel: translate("reply"),
      getExtraContent: () => ({ reply_to: entryId }),
    }),
    refresh: () =>
      Promise.all([
        fetchJson(`/v1/entries/${entryId}`).catch(ignoreNotFound).then(renderParent),
        replies.refresh(),
      ]),
  };
}
