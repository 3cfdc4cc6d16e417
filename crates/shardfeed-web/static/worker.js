/**
 * Every page starts this worker. The one that gets the lock runs the node for all pages; the others
 * wait to take over.
 */

import {
  formatPageName,
  LIVENESS_CHANNEL,
  NODE_LOCK,
  READY_CHANNEL,
  REQUEST_CHANNEL,
} from "./channels.js";
import { openCommitRecord } from "./commit-record.js";
import { EngineDownload } from "./engine-download.js";
import { readFilePrefix, recordAccessHandles } from "./pool-reader.js";
import { repairPool } from "./pool-repair.js";
import {
  deleteLegacyReserve,
  refillStartReserve,
  retryOpeningsWithReserve,
} from "./reserve-files.js";
import { createSockets } from "./sockets.js";
import { isFirefox } from "./start-reserve.js";

const ENGINE_URL = "./engine.js";
/** The relay replaces these. `Content-Length` is the compressed size, which a script cannot count. */
const ENGINE_LAYOUT = {
  version: "%VERSION%",
  totalBytes: Number("%ENGINE_BYTES%"),
  partBytes: Number("%ENGINE_PART_BYTES%"),
};
const BODY_CHUNK_BYTES = 1 << 20;
/** A refused upload above this size restarts the worker. */
const RESTART_BODY_BYTES = 8 << 20;
const RESTART_DELAY_MS = 500;
const isSecure = location.protocol === "https:";
const readyChannel = new BroadcastChannel(READY_CHANNEL);

/** @param {NodeAnnouncement} announcement */
function announceNode(announcement) {
  readyChannel.postMessage(announcement);
}

/**
 * @param {() => Device} getDevice
 * @param {CommitRecordFile} commitRecord
 * @returns {Host}
 */
function createHost(getDevice, commitRecord) {
  const taskChannel = new MessageChannel();
  let finishTimer = () => {};
  return {
    ...createSockets(getDevice),
    resetTimer(delayMs) {
      finishTimer();
      return new Promise((resolve) => {
        const timer = setTimeout(resolve, Math.ceil(delayMs));
        finishTimer = () => resolve(clearTimeout(timer));
      });
    },
    readFilePrefix,
    reportFailure,
    ...commitRecord,
    yieldTask() {
      return new Promise((resolve) => {
        taskChannel.port1.onmessage = () => resolve();
        taskChannel.port2.postMessage(null);
      });
    },
  };
}

/** Answers the requests of one page, until the page is gone. */
class PageConnection {
  /** @type {Map<string, {pull: () => void, cancel: () => void}>} */
  requests = new Map();

  /**
   * @param {string} pageId
   * @param {() => void} handleClose
   */
  constructor(pageId, handleClose) {
    this.channel = new BroadcastChannel(formatPageName(pageId));
    navigator.locks.request(formatPageName(pageId), () => {
      for (const request of this.requests.values()) request.cancel();
      handleClose();
    });
  }

  /**
   * @param {Device} device
   * @param {RequestMessage} request
   */
  async serveRequest(device, { requestId, method, target, headers, body }) {
    const { promise: cancellation, resolve: cancel } = createSignal();
    // One chunk may be on its way to the page.
    let credit = createSignal();
    credit.resolve();
    this.requests.set(requestId, { pull: () => credit.resolve(), cancel });
    try {
      await device.serveExchange({
        method,
        target,
        headers,
        bodySize: body.size,
        cancellation,
        readBody: (offset) => body.slice(offset, offset + BODY_CHUNK_BYTES).arrayBuffer(),
        sendHead: (status, headers) => {
          this.sendMessage({ requestId, type: "head", status, headers });
          // Chromium counts the peak size of a file against the quota until its handle is closed.
          if (status === 507 && body.size > RESTART_BODY_BYTES)
            setTimeout(reportFailure, RESTART_DELAY_MS, "a refused upload holds storage quota");
        },
        sendChunk: async (bytes) => {
          await credit.promise;
          credit = createSignal();
          this.sendMessage({ requestId, type: "chunk", bytes });
        },
      });
      this.sendMessage({ requestId, type: "end" });
    } catch (error) {
      this.sendMessage({ requestId, type: "error", message: String(error) });
    } finally {
      this.requests.delete(requestId);
      cancel();
    }
  }

  /** @param {ResponseMessage} message */
  sendMessage(message) {
    this.channel.postMessage(message);
  }
}

/** @returns {{promise: Promise<void>, resolve: () => void}} */
function createSignal() {
  let resolve = () => {};
  /** @type {Promise<void>} */
  const promise = new Promise((resolvePromise) => {
    resolve = resolvePromise;
  });
  return { promise, resolve };
}

/** @param {Device} device */
function servePages(device) {
  const nodeId = crypto.randomUUID();
  /** @type {Map<string, PageConnection>} */
  const pages = new Map();
  /** @param {MessageEvent<PageMessage>} event */
  new BroadcastChannel(REQUEST_CHANNEL).onmessage = ({ data: message }) => {
    if (message.type === "hello") announceNode({ nodeId });
    if (message.type === "network") device.handleNetworkChange();
    if (message.type === "hidden") device.saveCheckpoints();
    if (message.type === "pull" || message.type === "cancel") {
      for (const page of pages.values()) page.requests.get(message.requestId)?.[message.type]();
    }
    if (message.type === "request" && message.nodeId === nodeId) {
      const { pageId } = message;
      const page = pages.get(pageId) ?? new PageConnection(pageId, () => pages.delete(pageId));
      pages.set(pageId, page);
      page.serveRequest(device, message);
    }
  };
  announceNode({ nodeId });
}

async function runNode() {
  postMessage({ type: "starting" });
  announceNode({ nodeId: "" });
  const livenessChannel = new BroadcastChannel(LIVENESS_CHANNEL);
  livenessChannel.onmessage = () => livenessChannel.postMessage("pong");
  const download = new EngineDownload(ENGINE_LAYOUT, (downloadShare) =>
    announceNode({ nodeId: "", downloadShare }),
  );
  /** @type {[EngineModule, WebAssembly.Module]} */
  const [engine, module] = await Promise.all([import(ENGINE_URL), download.compileEngine()]);
  await engine.default({ module_or_path: module });
  if (isFirefox) {
    deleteLegacyReserve();
    retryOpeningsWithReserve();
  }
  await repairPool();
  const commitRecord = await openCommitRecord();
  recordAccessHandles();
  const relayAddress = `${location.hostname}:${location.port || (isSecure ? 443 : 80)}`;
  /** @type {Device} */
  const device = await engine.startDevice(
    createHost(() => device, commitRecord),
    relayAddress,
  );
  if (isFirefox) await refillStartReserve();
  servePages(device);
  // The lock is released when the worker ends.
  await new Promise(() => {});
}

/**
 * After a panic the engine's memory cannot be trusted, so the page replaces the worker.
 * @param {unknown} error
 */
function reportFailure(error) {
  postMessage({ type: "failed", message: String(error) });
}

/** Runs no further task, so that the page's termination of this worker interrupts no call on a file. */
function haltWorker() {
  for (;;);
}

addEventListener("message", haltWorker);
addEventListener("error", (event) => reportFailure(event.message));
addEventListener("unhandledrejection", (event) => reportFailure(event.reason));
navigator.locks.request(NODE_LOCK, runNode).catch(reportFailure);
