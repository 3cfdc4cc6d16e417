/** The marks beside a name: what the user's community attests, admins and imitations. */

import { sendJson } from "../api.js";
import { translate } from "../i18n.js";
import { nodeEvents, useQuery } from "../session.js";
import { html } from "../ui.js";

const MAX_BATCH_USERS = 1000;

/** By group, user and shown name. @type {Map<string, Promise<Badge | undefined>>} */
const cache = new Map();
/** The request of each group that is not sent yet. @type {Map<string | undefined, {userIds: Set<string>, badges: Promise<Badge[]>}>} */
const batches = new Map();

for (const type of ["community", "group", "disconnected"])
  nodeEvents.addEventListener(type, () => cache.clear());

/**
 * Fetches the badges that are asked for in one task with one call.
 * @param {string} userId
 * @param {string | undefined} groupId
 */
async function fetchBadge(userId, groupId) {
  let batch = batches.get(groupId);
  if (!batch || batch.userIds.size >= MAX_BATCH_USERS) {
    /** @type {Set<string>} */
    const userIds = new Set();
    const badges = new Promise((resolve) => setTimeout(resolve)).then(async () => {
      batches.delete(groupId);
      const body = { user_ids: [...userIds], group_id: groupId };
      return (await sendJson("POST", "/v1/badges", body)).badges;
    });
    batch = { userIds, badges };
    batches.set(groupId, batch);
  }
  batch.userIds.add(userId);
  return (await batch.badges).find((badge) => badge.user_id === userId);
}

/** @param {{userId: string, name: string | null, groupId?: string}} props `groupId` marks that group's admins. */
export function UserBadges({ userId, name, groupId }) {
  const key = [groupId, userId, name].join();
  const badge = useQuery(async () => {
    const forgetFailure = () => void cache.delete(key);
    if (!cache.has(key)) cache.set(key, fetchBadge(userId, groupId).catch(forgetFailure));
    return cache.get(key);
  }, [key]);
  if (badge?.user_id !== userId) return null;
  const { attested_name, village, officer_title, is_office, is_admin, is_imitation } = badge;
  const attested = [attested_name, village].filter(Boolean).join(" · ");
  // The marks have their own style, so that no name can contain a copy of one.
  const marks = [
    is_imitation && html`<span class="tag refused">${translate("badgeImitation")}</span>`,
    is_office && html`<span class="tag synced">${translate("badgeOffice")}</span>`,
    officer_title && html`<bdi class="tag synced">${officer_title}</bdi>`,
    !is_office &&
      attested &&
      html`<bdi class="tag">${translate(attested_name ? "badgeAttested" : "badgeUnnamed", { attested })}</bdi>`,
    is_admin && html`<span class="tag">${translate("role_admin")}</span>`,
  ];
  return marks.some(Boolean) && html`<div class="row wrap marks">${marks}</div>`;
}
