/** Official posts, and the cover that an urgent notice puts over every screen. */

import { fetchList } from "../api.js";
import { formatTimestamp, language, translate } from "../i18n.js";
import { nodeEvents, sendChange, useQuery } from "../session.js";
import { html, useEffect, useRef } from "../ui.js";
import { renderButton, renderHint } from "./controls.js";
import { UserText } from "./text.js";

export const POSTS_PATH = "/v1/community/posts";
const MAX_READ_POSTS = 1000;

/**
 * Returns a function like `fetchValue`, which repeats the call only after the community has changed.
 * @template Value
 * @param {() => Promise<Value>} fetchValue
 */
export function cacheUntilCommunityChange(fetchValue) {
  /** @type {Promise<Value> | undefined} */
  let result;
  const clearResult = () => {
    result = undefined;
  };
  for (const type of ["community", "reset", "disconnected"])
    nodeEvents.addEventListener(type, clearResult);
  return () => {
    result ??= fetchValue();
    result.catch(clearResult);
    return result;
  };
}

/**
 * Sends a call that changes the official posts. The cached lists do not wait for the node's event.
 * @param {string} path
 * @param {object} body
 */
export async function sendPostChange(path, body) {
  await sendChange("POST", `${POSTS_PATH}${path}`, body);
  nodeEvents.dispatchEvent(new Event("community"));
}

/** @param {OfficialPost[]} posts */
export function markPostsRead(posts) {
  const entry_ids = posts.slice(0, MAX_READ_POSTS).map((post) => post.entry_id);
  return sendPostChange("/read", { entry_ids });
}

/**
 * A cached warning expires without an event.
 * @param {OfficialPost} post
 */
export function getCurrentKind({ kind, expires_at }) {
  return kind === "warning" && Number(expires_at) <= Date.now() ? "expired_warning" : kind;
}

/**
 * Always has the date, because a notification or a cover can stay for days.
 * @param {number | null} timestamp
 */
function formatDateTime(timestamp) {
  const date = new Date(Number(timestamp));
  return Number.isNaN(date.getTime())
    ? translate("unknownTime")
    : date.toLocaleString(language, { dateStyle: "medium", timeStyle: "short" });
}

/**
 * Returns what an urgent notice is now, and its times.
 * @param {OfficialPost} post
 */
export function describeNotice(post) {
  const kind = getCurrentKind(post);
  if (kind === "post") return null;
  const [issued, expires, ended] = [post.issued_at, post.expires_at, post.ended_at].map(
    formatDateTime,
  );
  return {
    label: translate(`notice_${kind}`),
    times: translate(`noticeTimes_${kind}`, { issued, expires, ended }),
  };
}

/**
 * @param {OfficialPost} post
 * @param {Child} [actions]
 */
export function renderOfficialPost(post, actions) {
  const notice = describeNotice(post);
  const author = [post.author_name, post.author_title].filter(Boolean).join(" · ");
  return html`
    <article class="card stack official ${getCurrentKind(post)}">
      ${notice && html`<h2>${notice.label}</h2>`}
      <${UserText} text=${post.text} isExpanded=${Boolean(notice)} />
      <div class="row wrap marks">
        <bdi class="tag synced">${author}</bdi>
        ${post.is_forked && html`<span class="tag refused">${translate("officialPostForked")}</span>`}
      </div>
      ${renderHint(notice?.times ?? formatTimestamp(post.issued_at))}
      ${actions}
    </article>`;
}

/** @type {() => Promise<Page<OfficialPost>>} */
const fetchUnreadNotices = cacheUntilCommunityChange(() =>
  fetchList(POSTS_PATH, "posts", { is_urgent: true, is_unread: true }),
);

/** Covers the screen until the user has confirmed the unread urgent notices. Current warnings come first. */
export function UrgentNoticeCover() {
  const notices = useQuery(fetchUnreadNotices)?.items ?? [];
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  // A browser closes a dialog at a second Escape, whatever the page does.
  const showCover = () => dialog.current?.open === false && dialog.current.showModal();
  useEffect(() => void showCover());
  if (notices.length === 0) return null;
  const isCurrent = (/** @type {OfficialPost} */ post) => getCurrentKind(post) === "warning";
  const ordered = [...notices.filter(isCurrent), ...notices.filter((post) => !isCurrent(post))];
  return html`
    <dialog ref=${dialog} class="fullscreen urgent" role="alertdialog" aria-label=${translate("urgentNotices")}
        onCancel=${(/** @type {Event} */ event) => event.preventDefault()} onClose=${showCover}>
      <div class="stack">
        <div class="stack grow" tabindex="-1" autofocus>${ordered.map((post) => renderOfficialPost(post))}</div>
        ${renderButton(translate("confirmNotice"), () => markPostsRead(notices), "primary")}
      </div>
    </dialog>`;
}
