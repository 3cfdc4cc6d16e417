/** State that all views share. */

import { fetchJson, sendJson } from "./api.js";

/** The node's latest status. It is loaded before any view is created. @type {Status} */
export let status;

/** Dispatches `change` after this page changed something on the node. */
export const localChanges = new EventTarget();

export async function refreshStatus() {
  status = await fetchJson("/v1/status");
}

/**
 * Sends a call that changes the node, then refreshes the page's data.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
export async function sendChange(method, path, body) {
  const response = await sendJson(method, path, body);
  localChanges.dispatchEvent(new Event("change"));
  return response;
}
