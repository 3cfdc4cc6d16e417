/**
 * The names under which the pages and the workers of one origin meet. The channels include the
 * release's version, so that the code of two releases never exchanges a message.
 */

/** The relay replaces this by a hash of all files. */
const VERSION = "%VERSION%";

/** Held by the one worker that has the store open. */
export const NODE_LOCK = "shardfeed.node";
/** From all pages to that worker. */
export const REQUEST_CHANNEL = `shardfeed.${VERSION}.requests`;
/** The same for a `WebRtcMessage`, which the worker needs before it serves requests. */
export const WEBRTC_CHANNEL = `shardfeed.${VERSION}.webrtc`;
/** From that worker to all pages: a `NodeAnnouncement`. */
export const READY_CHANNEL = `shardfeed.${VERSION}.ready`;
/** A page posts `ping`, and that worker answers `pong`, also while it starts. */
export const LIVENESS_CHANNEL = `shardfeed.${VERSION}.liveness`;

/**
 * Names a page's channel for responses, and the lock that it holds while it exists.
 * @param {string} pageId
 */
export function formatPageName(pageId) {
  return `shardfeed.page.${pageId}`;
}

/**
 * Names the channel between the worker and the page that holds a WebRTC stream.
 * @param {string} streamId
 */
export function formatStreamName(streamId) {
  return `shardfeed.stream.${streamId}`;
}
