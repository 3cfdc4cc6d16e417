/** Disk use and the storage limit. */

import { fetchJson } from "../api.js";
import { renderButton, renderField, renderHint, renderNotice } from "../components/controls.js";
import { showFormDialog } from "../components/dialog.js";
import { Screen } from "../components/screen.js";
import { InputError } from "../errors.js";
import { formatBytes, translate } from "../i18n.js";
import { sendChange, status, useQuery } from "../session.js";
import { html } from "../ui.js";

/** A device's default limit, which no phone reaches. */
const UNLIMITED_BYTES = 2 ** 40;
const MEGABYTE = 1e6;
const MIN_LIMIT_MEGABYTES = 50;

/** @param {StorageStatus} storage */
function showLimitDialog({ store_bytes_max }) {
  const defaultValue =
    store_bytes_max < UNLIMITED_BYTES ? Math.round(store_bytes_max / MEGABYTE) : "";
  const body = [
    renderField(translate("limitMegabytes"), "megabytes", { inputmode: "numeric", defaultValue }),
    renderHint(translate(status.is_relay ? "relayLimitHint" : "storageLimitHint")),
  ];
  showFormDialog(translate("storageLimit"), translate("save"), body, ({ megabytes }) => {
    const digits = megabytes.normalize("NFKC").replace(/\s|,(?=\d{3}\b)|mb$/gi, "");
    if (!/^\d{1,9}$/.test(digits) || Number(digits) < MIN_LIMIT_MEGABYTES)
      throw new InputError("errorStorageLimit", { count: MIN_LIMIT_MEGABYTES });
    return sendChange("PUT", "/v1/storage", { store_bytes_max: Number(digits) * MEGABYTE });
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

export function StorageView() {
  return html`<${Screen} title=${translate("storage")} parentHash="#/settings"><${StorageCard} /><//>`;
}
