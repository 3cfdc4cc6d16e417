/** Sends a page's requests to whichever worker of the origin runs the node. */

import { formatPageName, READY_CHANNEL, REQUEST_CHANNEL } from "./channels.js";

/**
 * @typedef {object} PendingRequest
 * @property {RequestMessage} message
 * @property {(response: Response) => void} resolve
 * @property {(error: unknown) => void} reject
 * @property {ReadableStreamDefaultController<Uint8Array>} [body] Set once the head has arrived.
 */

/**
 * Whether a repetition of the request has no further effect. A file's id is its hash.
 * @param {RequestMessage} message
 */
function isIdempotent({ method, target, headers }) {
  return method !== "POST" || target.startsWith("/v1/blobs") || headers.includes("idempotency-key");
}

export class NodeClient {
  #pageId = crypto.randomUUID();
  #requestChannel = new BroadcastChannel(REQUEST_CHANNEL);
  /** Empty until a node has announced itself. */
  #nodeId = "";
  /** @type {Map<string, PendingRequest>} */
  #requests = new Map();

  /** @param {(announcement: NodeAnnouncement) => void} handleAnnouncement */
  constructor(handleAnnouncement) {
    const name = formatPageName(this.#pageId);
    new BroadcastChannel(name).onmessage = ({ data }) => this.#handleResponse(data);
    // The node waits for this lock, and so learns when the page is gone.
    navigator.locks.request(name, () => {
      new BroadcastChannel(READY_CHANNEL).onmessage = ({ data }) => {
        this.#handleNode(data.nodeId);
        handleAnnouncement(data);
      };
      this.sendMessage({ type: "hello" });
      return new Promise(() => {});
    });
  }

  /** @param {PageMessage} message */
  sendMessage(message) {
    this.#requestChannel.postMessage(message);
  }

  /**
   * Behaves like `fetch`. Requests wait while no node runs.
   * @param {Request} request
   * @param {Blob} body
   * @returns {Promise<Response>}
   */
  sendRequest(request, body) {
    request.signal.throwIfAborted();
    const { pathname, search } = new URL(request.url);
    const requestId = crypto.randomUUID();
    /** @type {RequestMessage} */
    const message = {
      type: "request",
      pageId: this.#pageId,
      nodeId: this.#nodeId,
      requestId,
      method: request.method,
      target: pathname + search,
      headers: [...request.headers].flat(),
      body,
    };
    request.signal.onabort = () => this.#failRequest(requestId, request.signal.reason);
    return new Promise((resolve, reject) => {
      this.#requests.set(requestId, { message, resolve, reject });
      if (this.#nodeId) this.sendMessage(message);
    });
  }

  /** Holds further requests, because this page's own worker ran the node and has ended. */
  forgetNode() {
    this.#nodeId = "";
    this.sendMessage({ type: "hello" });
  }

  /** @param {string} nodeId */
  #handleNode(nodeId) {
    this.#nodeId = nodeId;
    if (!nodeId) return;
    for (const [requestId, { message, body }] of this.#requests) {
      if (message.nodeId === nodeId) continue;
      // The previous node may have carried out a write, which must not happen twice.
      if (body || (message.nodeId && !isIdempotent(message))) {
        this.#failRequest(requestId, new TypeError("the node restarted during the request"));
      } else {
        this.sendMessage(Object.assign(message, { nodeId }));
      }
    }
  }

  /** @param {ResponseMessage} message */
  #handleResponse(message) {
    const { requestId } = message;
    const request = this.#requests.get(requestId);
    if (!request) return;
    if (message.type === "head") {
      const headers = new Headers();
      for (let index = 0; index < message.headers.length; index += 2) {
        headers.append(message.headers[index], message.headers[index + 1]);
      }
      const body = new ReadableStream({
        start: (controller) => {
          request.body = controller;
        },
        pull: () => this.sendMessage({ type: "pull", requestId }),
        cancel: (reason) => this.#failRequest(requestId, reason),
      });
      request.resolve(new Response(body, { status: message.status, headers }));
    } else if (message.type === "chunk") {
      request.body?.enqueue(message.bytes);
    } else if (message.type === "end" && request.body) {
      this.#requests.delete(requestId);
      request.body.close();
    } else {
      const reason = message.type === "error" ? message.message : "the request was cancelled";
      this.#failRequest(requestId, new TypeError(reason));
    }
  }

  /**
   * @param {string} requestId
   * @param {unknown} error
   */
  #failRequest(requestId, error) {
    const request = this.#requests.get(requestId);
    this.#requests.delete(requestId);
    this.sendMessage({ type: "cancel", requestId });
    request?.reject(error);
    request?.body?.error(error);
  }
}
