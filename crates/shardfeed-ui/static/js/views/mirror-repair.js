/** Prompts that move the user's chats off a mirror that was replaced or does not answer. */

import { fetchJson } from "../api.js";
import { renderButton, renderNotice } from "../components/controls.js";
import { getDeviceState } from "../components/screen.js";
import { InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";

const POLL_INTERVAL_MS = 200;
/** How long to wait for a relay that was just added to say who it is. */
const RELAY_INFO_TIMEOUT_MS = 5000;

export function canChangeMirrors() {
  return !status.is_relay && getDeviceState() === "live";
}

/**
 * Returns the first truthy result of `selectValue`, or `undefined` after `RELAY_INFO_TIMEOUT_MS`.
 * @template Value
 * @param {(overview: MirrorOverview) => Value} selectValue
 */
export async function pollMirrors(selectValue) {
  const deadline = performance.now() + RELAY_INFO_TIMEOUT_MS;
  while (performance.now() < deadline) {
    const value = selectValue(await fetchJson("/v1/mirrors"));
    if (value) return value;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
  return undefined;
}

/**
 * Changes the mirrors of many chats, and fails if any chat could not be changed.
 * @param {string} path
 * @param {object} body
 */
export async function sendMirrorChange(path, body) {
  const { failures } = await sendChange("POST", path, body);
  if (failures.length > 0) throw new InputError("errorMirrorChange", { count: failures.length });
}

/** @param {Mirror} mirror */
function canReplace(mirror) {
  return mirror.is_default || mirror.administered_count > 0;
}

/** @param {Mirror} mirror */
function replaceMirror({ user_id, replacement, other_mirror }) {
  return sendMirrorChange("/v1/mirrors/replace", {
    old_user_id: user_id,
    new_user_id: (replacement ?? other_mirror)?.user_id,
  });
}

/**
 * Returns the mirror at `address`, if the user can replace it in the default or in a chat.
 * @param {MirrorOverview | undefined} overview
 * @param {string} address
 */
export function findReplaceableMirror(overview, address) {
  const mirrors = canChangeMirrors() ? overview?.mirrors : undefined;
  return mirrors?.find((mirror) => mirror.address === address && canReplace(mirror));
}

/**
 * Accepts the new key at `address` and moves the default and the chats of `previous` there. If the
 * relay answers too late for that, the prompt of a replaced mirror follows.
 * @param {string} address
 * @param {Mirror | undefined} previous
 */
export async function adoptRelay(address, previous) {
  await sendChange("POST", "/v1/peers", { address });
  const replaced =
    previous &&
    (await pollMirrors(({ mirrors }) =>
      mirrors.find((mirror) => mirror.user_id === previous.user_id && mirror.health === "replaced"),
    ));
  if (replaced) await replaceMirror(replaced);
}

/**
 * @param {Mirror} mirror
 * @param {boolean} isAdmin Whether to offer a repair.
 * @param {boolean} showsOutage Whether to mention a mirror that only does not answer.
 */
function renderProblem(mirror, isAdmin, showsOutage) {
  const { address, health, replacement } = mirror;
  const target = replacement ?? mirror.other_mirror;
  const values = {
    relay: address ?? mirror.user_id.slice(0, 8),
    replacement: target?.address ?? "",
    count: mirror.administered_count,
  };
  const changedPeer = status.peers.find((peer) => peer.key_changed && peer.address === address);
  if (!isAdmin && (changedPeer || health === "replaced")) {
    return renderNotice(translate("mirrorReplacedAskAdmin", values));
  }
  if (changedPeer) {
    const adopt = () => adoptRelay(changedPeer.address, mirror);
    return renderNotice(
      translate("mirrorKeyChanged", values),
      renderButton(translate("mirrorUseNew"), adopt, "primary"),
    );
  }
  if (health === "replaced") {
    return renderNotice(
      translate("mirrorReplaced", values),
      renderButton(translate("mirrorUseNew"), () => replaceMirror(mirror), "primary"),
    );
  }
  if (health !== "unreachable" || !showsOutage) return null;
  const problem = translate("mirrorUnreachable", values);
  if (!isAdmin || !target) return renderNotice(problem);
  const key = replacement ? "mirrorMove" : "mirrorRemove";
  return renderNotice(
    [problem, html`<br />`, translate(`${key}Hint`, values)],
    renderButton(translate(key), () => replaceMirror(mirror)),
  );
}

/**
 * @param {MirrorOverview} overview
 * @param {boolean} isUrgentOnly Omits an outage while another default mirror works, and that of a
 *   mirror that is neither a default nor a known relay. It also omits any mirror of which the user
 *   administers no chat.
 */
export function renderMirrorProblems({ mirrors }, isUrgentOnly) {
  const hasWorkingDefault = mirrors.some(
    (mirror) => mirror.is_default && mirror.health !== "unreachable",
  );
  return mirrors.filter(canReplace).map((mirror) => {
    if (isUrgentOnly && mirror.administered_count === 0) return null;
    const isUrgent = mirror.is_default ? !hasWorkingDefault : mirror.address !== null;
    return renderProblem(mirror, true, isUrgent || !isUrgentOnly);
  });
}

/**
 * Says so if a mirror of the chat was replaced, or if none answers.
 * @param {{chat: Group}} props
 */
export function ChatMirrorNotices({ chat }) {
  /** @type {MirrorOverview | undefined} */
  const overview = useQuery(() => fetchJson("/v1/mirrors"));
  if (!overview || !canChangeMirrors()) return null;
  const mirrors = overview.mirrors.filter((mirror) => chat.mirror_ids.includes(mirror.user_id));
  const isOutage = mirrors.every((mirror) => mirror.health === "unreachable");
  return mirrors.map((mirror) => renderProblem(mirror, chat.role === "admin", isOutage));
}
