/** The state of the node's prefetching. A node in the browser learns its kind of network from here. */

import { fetchJson, sendJson } from "./api.js";
import { isBrowserDevice, requestRefresh, setStatusHandler, status } from "./session.js";

/** Only browsers that are based on Chromium have it, and only those on phones its `type`. */
const connection = /** @type {any} */ (navigator).connection;

/** The node's latest answer. @type {PrefetchStatus | undefined} */
export let prefetchStatus;

/** Whether the node can know that it is on mobile data. Another host application reports that itself. */
export const isNetworkKnown = !isBrowserDevice || !!connection?.type;

/** @returns {PrefetchStatus["network"]} */
function getNetworkKind() {
  if (connection?.saveData) return "data_saver";
  return ["bluetooth", "cellular"].includes(connection?.type) ? "mobile" : "wifi";
}

/** Counts the files that the node is about to prefetch. */
export function countPendingFiles() {
  return prefetchStatus?.pending_file_count ?? 0;
}

/** Whether the user wants to spend no data on the present network without being asked. */
export function isSavingData() {
  const { network, wifi_only } = prefetchStatus ?? {};
  return network === "data_saver" || (network === "mobile" && !!wifi_only);
}

async function refreshPrefetchStatus() {
  if (status.is_relay) return;
  prefetchStatus = await fetchJson("/v1/prefetch");
  const network = getNetworkKind();
  if (isBrowserDevice && prefetchStatus?.network !== network)
    prefetchStatus = await sendJson("PUT", "/v1/prefetch", { network });
}

export function startPrefetch() {
  connection?.addEventListener("change", requestRefresh);
  setStatusHandler(() =>
    refreshPrefetchStatus().catch((error) =>
      console.warn("cannot read the prefetch status", error),
    ),
  );
}
