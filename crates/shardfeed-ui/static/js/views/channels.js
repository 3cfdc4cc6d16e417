/** The official channels of the user's community. */

import { fetchJson, fetchList } from "../api.js";
import { renderButton, renderHint } from "../components/controls.js";
import { renderCommand, showFormDialog } from "../components/dialog.js";
import { renderList, useList } from "../components/list.js";
import {
  cacheUntilCommunityChange,
  describeNotice,
  markPostsRead,
  POSTS_PATH,
  renderOfficialPost,
  sendPostChange,
} from "../components/official-post.js";
import { Screen } from "../components/screen.js";
import { renderAvatar } from "../components/user.js";
import { reportError } from "../errors.js";
import { formatTimestamp, translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html, useEffect } from "../ui.js";

const MAX_NOTICE_LENGTH = 500;
const MAX_POST_LENGTH = 10_000;
const VALID_HOURS = [1, 3, 6, 12, 24, 72];
const DEFAULT_VALID_HOURS = 12;
/** The office reads every village's channel. Above this number, they are behind one link. */
const MAX_INLINE_CHANNELS = 3;

/** @type {() => Promise<OfficialChannel[]>} */
const fetchChannels = cacheUntilCommunityChange(
  async () => (await fetchJson("/v1/community/channels")).channels,
);

/** @param {OfficialChannel} channel */
function getChannelId({ village_id }) {
  return String(village_id ?? "all");
}

/** @param {OfficialChannel} channel */
function renderChannelLink(channel) {
  const { name, last_post, unread_count } = channel;
  const summary = last_post && [describeNotice(last_post)?.label, last_post.text];
  return html`
    <a class="card row" href="#/channels/${getChannelId(channel)}">
      ${renderAvatar("0096", name)}
      <div class="grow">
        <div class="row">
          <strong class="truncate" dir="auto">${name}</strong>
          <span class="tag synced">${translate("officialChannel")}</span>
          <span class="grow" />
          ${last_post && html`<span class="muted fixed">${formatTimestamp(last_post.issued_at)}</span>`}
        </div>
        <div class="row">
          <p class="grow muted truncate">${summary?.filter(Boolean).join(" · ") ?? translate("noOfficialPosts")}</p>
          ${unread_count > 0 && html`<span class="badge">${unread_count}</span>`}
        </div>
      </div>
    </a>`;
}

/** The channels above the chats. */
export function ChannelLinks() {
  const channels = useQuery(fetchChannels) ?? [];
  if (channels.length <= MAX_INLINE_CHANNELS) return channels.map(renderChannelLink);
  return [
    renderChannelLink(channels[0]),
    html`<a class="card" href="#/channels">${translate("villageChannels")}</a>`,
  ];
}

/** `#/channels/all` is the whole community's channel, and `#/channels/ID` a village's. */
export function ChannelsView() {
  const [, id] = /^#\/channels\/(all|\d+)/.exec(location.hash) ?? [];
  return id ? html`<${ChannelView} key=${id} id=${id} />` : html`<${VillageChannelsView} />`;
}

function VillageChannelsView() {
  const channels = useQuery(fetchChannels) ?? [];
  return html`
    <${Screen} title=${translate("villageChannels")} parentHash="#/chats">
      ${channels.slice(1).map(renderChannelLink)}
    <//>`;
}

/**
 * @param {number} maxLength
 * @param {string} [defaultValue]
 */
function renderTextField(maxLength, defaultValue) {
  return html`
    <label>${translate("officialText")}
      <textarea name="text" rows="5" required maxlength=${maxLength} dir="auto" defaultValue=${defaultValue} />
    </label>`;
}

/** @param {OfficialChannel} channel */
function showPostDialog({ village_id }) {
  const body = [renderTextField(MAX_POST_LENGTH), renderHint(translate("channelIsPublic"))];
  showFormDialog(translate("newOfficialPost"), translate("send"), body, ({ text }) =>
    sendPostChange("", { text, village_id }),
  );
}

/** @param {OfficialChannel} channel */
function showWarningDialog({ village_id, name }) {
  const options = VALID_HOURS.map(
    (hours) =>
      html`<option value=${hours * 60} selected=${hours === DEFAULT_VALID_HOURS}>${translate("validHours", { hours })}</option>`,
  );
  const body = html`
    <p>${translate("newWarningHint", { name })}</p>
    ${renderTextField(MAX_NOTICE_LENGTH)}
    <label>${translate("warningValidity")}<select name="minutes">${options}</select></label>
    ${renderHint(translate("channelIsPublic"))}`;
  showFormDialog(translate("newWarning"), translate("send"), body, ({ text, minutes }) =>
    sendPostChange("", { text, village_id, is_urgent: true, valid_minutes: Number(minutes) }),
  );
}

/**
 * @param {OfficialPost} post
 * @param {boolean} canPost
 */
function renderActions({ entry_id, kind, author }, canPost) {
  const showAllClearDialog = () =>
    showFormDialog(
      translate("endWarning"),
      translate("send"),
      renderTextField(MAX_NOTICE_LENGTH, translate("allClearText")),
      (body) => sendPostChange(`/${entry_id}/all-clear`, body),
    );
  const buttons = [
    canPost &&
      (kind === "warning" || kind === "expired_warning") &&
      renderButton(translate("endWarning"), showAllClearDialog),
    // A warning is ended, not deleted, so that those who saw it learn that it is over.
    author === status.user_id &&
      kind === "post" &&
      renderCommand({
        label: translate("delete"),
        consequence: translate("deleteHint"),
        action: () => sendChange("DELETE", `/v1/entries/${entry_id}`),
      }),
  ];
  return buttons.some(Boolean) && html`<div class="row wrap actions">${buttons}</div>`;
}

/** @param {{id: string}} props */
function ChannelView({ id }) {
  const channel = useQuery(fetchChannels)?.find((channel) => getChannelId(channel) === id);
  const query = id === "all" ? { is_community_wide: true } : { village_id: id };
  /** @type {import("../components/list.js").ListWindow<OfficialPost>} */
  const list = useList("official posts", (count) => fetchList(POSTS_PATH, "posts", query, count));
  // Only the cover marks an urgent notice as read.
  const unread = list.items?.filter((post) => !post.is_read && post.kind === "post") ?? [];
  useEffect(() => {
    if (unread.length > 0 && !document.hidden) markPostsRead(unread).catch(reportError);
  }, [unread.length, document.hidden]);
  const canPost = channel?.can_post ?? false;
  const footer =
    channel?.can_post &&
    html`
      <div class="row wrap actions">
        ${renderButton(translate("newWarning"), () => showWarningDialog(channel), "danger")}
        ${renderButton(translate("newOfficialPost"), () => showPostDialog(channel), "primary")}
      </div>`;
  return html`
    <${Screen} title=${channel?.name ?? translate("officialChannel")} parentHash="#/chats" footer=${footer}>
      ${renderHint(translate("channelIsPublic"))}
      ${renderList(list, {
        getKey: (post) => post.entry_id,
        renderItem: (post) => renderOfficialPost(post, renderActions(post, canPost)),
        empty: translate("noOfficialPosts"),
      })}
    <//>`;
}
