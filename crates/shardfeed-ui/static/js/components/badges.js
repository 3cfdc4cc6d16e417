/** The marks beside a name: what the user's community attests, admins and imitations. */

import { translate } from "../i18n.js";
import { useQuery } from "../session.js";
import { html } from "../ui.js";
import { createUserLoader } from "../user-loader.js";

/** @type {(userId: string, groupId?: string, name?: string | null) => Promise<Badge | undefined>} */
const fetchBadge = createUserLoader("badges", ["community", "group"]);

/** @param {{userId: string, name: string | null, groupId?: string}} props `groupId` marks that group's admins. */
export function UserBadges({ userId, name, groupId }) {
  const badge = useQuery(() => fetchBadge(userId, groupId, name), [groupId, userId, name]);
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
