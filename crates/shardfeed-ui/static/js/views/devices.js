/** Linking, renaming and revoking the user's devices, and the review of what a lost one wrote. */

import { ApiError, fetchJson, fetchList, ignoreNotFound, sendJson } from "../api.js";
import { CodeField, showCodeDialog } from "../components/codes.js";
import {
  renderButton,
  renderCheckbox,
  renderField,
  renderHint,
  renderNotice,
} from "../components/controls.js";
import { renderCommand, runCommand, showFormDialog } from "../components/dialog.js";
import { getEntryKey } from "../components/entry.js";
import { renderList, useList } from "../components/list.js";
import { getDeviceState, Screen } from "../components/screen.js";
import { formatUser } from "../components/user.js";
import { describeContent, readId, readString } from "../content.js";
import { clearDrafts } from "../draft-states.js";
import { formatTimestamp, translate } from "../i18n.js";
import { getRoute } from "../navigation.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { fetchProfile } from "../users.js";
import { addTitle, formatTitle } from "./chats.js";

/**
 * @typedef {"follow" | "unfollow" | "block" | "unblock" | "device_name" | "default_mirrors" | "group_name" | "posting_restriction"} SettingKind
 * @typedef {Entry & {kind: "entry" | "deletion" | "departure" | SettingKind, subject: string, groupTitle: string}} LateEntry
 */

/** The call of this page that links or recovers the device. @type {Promise<void> | undefined} */
let pendingJoin;

/**
 * Deletes the drafts of an account that another tab or client has erased. A join by this page reloads it itself.
 * @param {Status} next
 */
export async function handleAccountChange(next) {
  if (
    await pendingJoin?.then(
      () => true,
      () => false,
    )
  )
    await new Promise(() => {});
  if (next.user_id !== status.user_id && next.device_id !== status.device_id) await clearDrafts();
}

/** @param {object} body */
function joinUser(body) {
  pendingJoin = joinAndReload(body);
  return pendingJoin;
}

/** @param {object} body */
async function joinAndReload(body) {
  await sendJson("POST", "/v1/devices/join", body);
  // The drafts of the former account must not outlive it.
  if ((await fetchJson("/v1/status")).device_id !== status.device_id) await clearDrafts();
  // A route with an id is the link with which the user opened the app.
  if (!getRoute().id) history.replaceState(null, "", "#/");
  location.reload();
}

/** Links or recovers this device, in place of the account that it has now. */
export function showJoinDialog() {
  const body = html`${renderHint(translate("existingUserHint"))}<${CodeField} label=${translate("existingUserSecret")} name="secret" />`;
  showFormDialog(translate("existingUser"), translate("continue"), body, async ({ secret }) => {
    const request = /^\W*link\s*\d/i.test(secret.normalize("NFKC"))
      ? { code: secret }
      : { phrase: secret };
    await joinUser(request).catch((error) => {
      if (!(error instanceof ApiError && error.reason === "device_in_use")) throw error;
      const action = () => joinUser({ ...request, discard: true });
      runCommand({
        label: translate("discardAccount"),
        consequence: translate("discardAccountHint"),
        action,
      });
    });
  });
}

async function showLinkDialog() {
  const { code } = await sendJson("POST", "/v1/devices/link-codes", {});
  showCodeDialog(translate("linkDevice"), translate("linkDeviceHint"), code);
}

/**
 * Asks for the recovery phrase and sends it to `path`.
 * @param {"claimPrimary" | "unlockKeyring"} key Names the title and the hint.
 * @param {string} path
 */
function showPhraseDialog(key, path) {
  const body = [
    renderHint(translate(`${key}Hint`)),
    renderField(translate("recoveryPhrase"), "phrase", {
      autocapitalize: "none",
      spellcheck: false,
    }),
  ];
  showFormDialog(translate(key), translate("confirm"), body, (values) =>
    sendChange("POST", path, values),
  );
}

export function DevicesView() {
  /** @type {Device[] | undefined} */
  const devices = useQuery(async () => (await fetchList("/v1/devices", "devices")).items);
  /** @type {import("../components/list.js").ListWindow<LateEntry>} */
  const lateEntries = useList("late", fetchLateEntries);
  const state = getDeviceState();
  const isPrimary = Boolean(devices?.some((device) => device.is_local && device.is_primary));
  const canClaim = devices && !isPrimary && (state === "live" || state === "suspended");
  const sorted =
    devices && [...devices].sort((left, right) => Number(right.is_local) - Number(left.is_local));
  return html`
    <${Screen} title=${translate("devices")} parentHash="#/settings">
      ${state === "unlinked" && renderUnlinkedNotice()}
      ${status.is_account_missing && renderNotice(translate("accountMissingHint"), renderButton(translate("enterOtherPhrase"), showJoinDialog, "primary"))}
      ${status.needs_recovery_phrase && renderUnlockNotice()}
      <div class="row wrap">
        ${isPrimary && state === "live" && renderButton(translate("linkDevice"), showLinkDialog, "primary")}
        ${canClaim && renderButton(translate("claimPrimary"), () => showPhraseDialog("claimPrimary", "/v1/devices/primary"))}
      </div>
      ${canClaim && renderHint(translate("secondaryHint"))}
      ${sorted?.map((device) => renderDevice(device, sorted, isPrimary))}
      ${Boolean(lateEntries.items?.length) && html`<h2>${translate("lateEntries")}</h2>${renderHint(translate("lateEntriesHint"))}`}
      ${renderList(lateEntries, { getKey: getEntryKey, renderItem: (entry) => renderLateEntry(entry, isPrimary) })}
      ${renderButton(translate("useOtherAccount"), showJoinDialog)}
    <//>`;
}

function renderUnlockNotice() {
  const showDialog = () => showPhraseDialog("unlockKeyring", "/v1/devices/unlock");
  return renderNotice(
    translate("phraseNeeded"),
    renderButton(translate("unlockKeyring"), showDialog, "primary"),
  );
}

function renderUnlinkedNotice() {
  if (status.is_recovering) return renderNotice(translate("recoveringHint"));
  return renderNotice(
    translate(status.is_link_code_used ? "linkCodeUsed" : "unlinkedHint"),
    renderButton(translate("enterNewCode"), showJoinDialog, "primary"),
  );
}

/** @param {number} count */
async function fetchLateEntries(count) {
  const page = await fetchList("/v1/late-entries", "entries", {}, count);
  const addSubject = async (/** @type {LateEntry} */ entry) => ({
    ...entry,
    subject: await fetchSubject(entry),
    groupTitle: await fetchGroupTitle(
      entry.kind === "group_name" ? readId(entry.content.group_id) : entry.group_id,
    ),
  });
  return { ...page, items: await Promise.all(page.items.map(addSubject)) };
}

/**
 * Names what `entry` wrote, deleted or changed.
 * @param {LateEntry} entry
 */
async function fetchSubject(entry) {
  const { kind, purpose, content } = entry;
  const name = readString(content.name);
  if (kind === "deletion" && !hasContent(entry)) return translate("lateMissingEntry");
  if (purpose === "likes") return translate("summaryLike");
  if (purpose === "profile")
    return `${translate("lateProfile", { name })}\n${readString(content.about)}`
      .trim()
      .slice(0, 200);
  if (kind === "entry" || kind === "deletion") return describeContent(entry);
  if (kind === "group_name") return name;
  const [userId, groupId] = [readId(content.user_id), readId(content.group_id)];
  if (userId) return formatUser(await fetchProfile(userId));
  return (await fetchGroupTitle(groupId)) || name;
}

/**
 * Returns the title of the group, or an empty string if this device has none with `groupId`.
 * @param {string | null | undefined} groupId
 */
async function fetchGroupTitle(groupId) {
  const group = groupId && (await fetchJson(`/v1/groups/${groupId}`).catch(ignoreNotFound));
  return group ? formatTitle(await addTitle(group)) : "";
}

/** @param {LateEntry} entry */
function hasContent(entry) {
  return Object.keys(entry.content).length > 0;
}

/** @param {LateEntry} entry */
function describeLateEntry({ kind, subject }) {
  return kind === "entry" ? subject : translate(`lateKind_${kind}`, { name: subject });
}

/**
 * @param {LateEntry} entry
 * @param {boolean} isPrimary
 */
function renderLateEntry(entry, isPrimary) {
  const [isEntry, isDeletion] = [entry.kind === "entry", entry.kind === "deletion"];
  /** @param {"keep" | "delete" | "ignore"} decision */
  const sendDecision = (decision) =>
    sendChange("POST", `/v1/late-entries/${decision}`, { entry_ids: [entry.entry_id] });
  const keepEntryHint = entry.group_id ? "keepMessageHint" : "keepHint";
  const keep = {
    label: translate("keep"),
    consequence: translate(isEntry ? keepEntryHint : "keepChangeHint"),
    action: () => sendDecision("keep"),
  };
  const undo = {
    label: translate(isEntry ? "delete" : "undo"),
    consequence: translate(isEntry ? "deleteHint" : "undoChangeHint"),
    action: () => sendDecision("delete"),
  };
  const deleteTarget = {
    ...keep,
    label: translate("keepDeletion"),
    consequence: translate("keepDeletionHint"),
  };
  const commands = isDeletion
    ? [
        renderCommand({
          ...undo,
          consequence: translate("ignoreDeletionHint"),
          action: () => sendDecision("ignore"),
        }),
        hasContent(entry) &&
          renderCommand({
            ...undo,
            label: translate("publishAgain"),
            consequence: translate("undoDeletionHint"),
          }),
        renderCommand(deleteTarget, "danger"),
      ]
    : [
        renderCommand(undo, "danger"),
        (isPrimary || !isEntry || entry.group_id) && renderCommand(keep),
      ];
  return html`
    <article class="card stack">
      ${renderHint([entry.groupTitle, formatTimestamp(entry.timestamp)].filter(Boolean).join(" · "))}
      <p class="text" dir="auto">${describeLateEntry(entry)}</p>
      <div class="row wrap actions">${commands}</div>
    </article>`;
}

/**
 * @param {Device} device
 * @param {Device[]} devices
 * @param {boolean} isPrimary Whether this device is the primary, which alone changes the others.
 */
function renderDevice(
  { device_id, name, state, is_primary, is_local, needs_review, is_replaced, last_active },
  devices,
  isPrimary,
) {
  const path = `/v1/devices/${device_id}`;
  const isActive = state === "live" || state === "suspended";
  const showRenameDialog = () =>
    showFormDialog(
      translate("rename"),
      translate("save"),
      renderField(translate("deviceName"), "name", { defaultValue: name ?? "", maxlength: 20 }),
      (body) => sendChange("PATCH", path, body),
    );
  const showRevokeDialog = () => {
    const count = devices.filter(
      (other) => other.linked_by === device_id && other.state === "live" && !other.is_local,
    ).length;
    const hasRetired = devices.some(
      (other) => other.linked_by === device_id && other.state === "retired",
    );
    const body = html`
      <p><strong><bdi>${name || translate("unnamedDevice")}</bdi></strong> <code class="user-id">${device_id.slice(0, 8)}</code></p>
      <p>${translate("revokeHint")}</p>
      ${hasRetired && renderHint(translate("revokeRetired"))}
      ${count > 0 && [renderHint(translate("revokeSuspends", { count })), renderCheckbox(translate("revokeLinked"), { name: "include_linked" })]}`;
    showFormDialog(translate("revoke"), translate("revoke"), body, (values) =>
      sendChange("DELETE", `${path}?include_linked=${"include_linked" in values}`),
    );
  };
  const confirm = {
    label: translate(needs_review ? "reviewDeviceKeep" : "replacedDeviceKeep"),
    consequence: translate(needs_review ? "confirmDeviceHint" : "replacedDeviceKeepHint"),
    action: () => sendChange("POST", `${path}/confirm`, {}),
  };
  return html`
    <section class="card stack" key=${device_id}>
      <h2 dir="auto">${name || translate("unnamedDevice")}</h2>
      <div class="row wrap">
        <code class="user-id">${device_id.slice(0, 8)}</code>
        ${is_local && html`<span class="tag synced">${translate("currentDevice")}</span>`}
        ${is_primary && html`<span class="tag">${translate("primaryDevice")}</span>`}
        ${state !== "live" && html`<span class="tag unreachable">${translate(`device_${state}`)}</span>`}
      </div>
      ${!is_local && last_active !== null && renderHint(translate("lastActive", { time: formatTimestamp(last_active) }))}
      ${needs_review && !is_local && renderHint(translate("reviewDeviceHint"))}
      ${isPrimary && is_replaced && renderHint(translate("replacedDeviceHint"))}
      ${
        isActive &&
        getDeviceState() === "live" &&
        html`
        <div class="row wrap actions">
          ${renderButton(translate("rename"), showRenameDialog)}
          ${isPrimary && (needs_review || is_replaced) && renderCommand(confirm)}
          ${isPrimary && !is_local && renderButton(translate("revoke"), showRevokeDialog, "danger")}
        </div>`
      }
    </section>`;
}
