/** Disk use, the storage limit, and the limits of automatic downloads. */

import { fetchJson } from "../api.js";
import {
  renderButton,
  renderCheckbox,
  renderField,
  renderHint,
  renderNotice,
} from "../components/controls.js";
import { showFormDialog } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { InputError } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { isNetworkKnown, prefetchStatus } from "../prefetch.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";
import { ChatSpaceCard } from "./chat-space.js";

/** A device's default limit, which no phone reaches. */
const UNLIMITED_BYTES = 2 ** 40;
const MEGABYTE = 1e6;
const MIN_LIMIT_MEGABYTES = 50;

/**
 * Returns the bytes of a user's input.
 * @param {string} text
 * @param {number} minMegabytes
 */
function parseMegabytes(text, minMegabytes) {
  const digits = text.normalize("NFKC").replace(/\s|,(?=\d{3}\b)|mb$/gi, "");
  if (!/^\d{1,9}$/.test(digits) || Number(digits) < minMegabytes)
    throw new InputError("errorStorageLimit", { count: minMegabytes });
  return Number(digits) * MEGABYTE;
}

/** @param {StorageStatus} storage */
function showLimitDialog({ store_bytes_max }) {
  const defaultValue =
    store_bytes_max < UNLIMITED_BYTES ? Math.round(store_bytes_max / MEGABYTE) : "";
  const body = [
    renderField(translate("limitMegabytes"), "megabytes", { inputmode: "numeric", defaultValue }),
    renderHint(translate(status.is_relay ? "relayLimitHint" : "storageLimitHint")),
  ];
  showFormDialog(translate("storageLimit"), translate("save"), body, ({ megabytes }) => {
    const byteCount = parseMegabytes(megabytes, MIN_LIMIT_MEGABYTES);
    return sendChange("PUT", "/v1/storage", { store_bytes_max: byteCount });
  });
}

export function StorageCard() {
  /** @type {StorageStatus | undefined} */
  const storage = useQuery(() => fetchJson("/v1/storage"));
  if (!storage) return null;
  const hasLimit = storage.store_bytes_max < UNLIMITED_BYTES;
  const sizes = {
    used: formatBytes(storage.used_bytes),
    limit: formatBytes(storage.store_bytes_max),
  };
  const isRefusing = status.peers.some(
    ({ refused_from_peer }) => refused_from_peer.store_full + refused_from_peer.author_quota > 0,
  );
  return html`
    <section class="card stack">
      <h2>${translate("storage")}</h2>
      <p>${translate(hasLimit ? "storageUseOfLimit" : "storageUse", sizes)}</p>
      ${hasLimit && html`<progress value=${storage.used_bytes} max=${storage.store_bytes_max} />`}
      ${isRefusing && renderNotice(translate("storageRefusing"))}
      <div class="row actions">${renderButton(translate("storageLimit"), () => showLimitDialog(storage))}</div>
    </section>`;
}

/** @param {PrefetchStatus} prefetch */
function showPrefetchDialog({ daily_bytes_max, wifi_only }) {
  const defaultValue = Math.round(daily_bytes_max / MEGABYTE);
  const body = [
    renderField(translate("dailyMegabytes"), "megabytes", { inputmode: "numeric", defaultValue }),
    isNetworkKnown
      ? renderCheckbox(translate("wifiOnly"), { name: "wifiOnly", defaultChecked: wifi_only })
      : renderHint(translate("networkUnknown")),
  ];
  showFormDialog(translate("prefetch"), translate("save"), body, ({ megabytes, wifiOnly }) =>
    sendChange("PUT", "/v1/prefetch", {
      daily_bytes_max: parseMegabytes(megabytes, 0),
      wifi_only: !!wifiOnly,
    }),
  );
}

/** @param {PrefetchStatus} prefetch */
function renderPrefetchCard(prefetch) {
  const sizes = {
    used: formatBytes(prefetch.daily_bytes_used),
    limit: formatBytes(prefetch.daily_bytes_max),
  };
  return html`
    <section class="card stack">
      <h2>${translate("prefetch")}</h2>
      <p>${translate("prefetchUse", sizes)}</p>
      ${prefetch.wifi_only && html`<p>${translate("wifiOnly")}</p>`}
      ${renderHint(translate("prefetchHint"))}
      <div class="row actions">${renderButton(translate("prefetchLimits"), () => showPrefetchDialog(prefetch))}</div>
    </section>`;
}

export function StorageView() {
  return html`<${Screen} title=${translate("storage")} parentHash="#/settings"><${StorageCard} />${!status.is_relay && html`<${ChatSpaceCard} />`}${prefetchStatus && renderPrefetchCard(prefetchStatus)}<//>`;
}
