/** One WebRTC data channel, and its bridge to the worker, which has no `RTCPeerConnection`. */

import { convertToDescription, convertToSdp } from "./sdp.js";

const MAX_MESSAGE_BYTES = 16 * 1024;
/** Before the worker has sent a byte, a peer sends only the start of its handshake. */
const MAX_EARLY_BYTES = 256;
const GATHERING_TIMEOUT_MS = 3000;
const POLL_INTERVAL_MS = 50;
const POLLS_PER_LOOKUP = 40;

/** @param {number} delayMs */
function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export class WebRtcStream {
  /** Resolves to true when the data channel opens, or to false if the stream closes first. */
  opening;
  /** Resolves when the stream closes. */
  closing;
  #connection;
  #dataChannel;
  #isClosed = false;
  #remoteSdp = "";
  #resolveClosing = () => {};
  #setupTimer;
  /** @type {BroadcastChannel | undefined} */
  #workerChannel;
  /** What arrived before the worker's first message. @type {ArrayBuffer[] | undefined} */
  #earlyMessages = [];

  /**
   * @param {typeof RTCPeerConnection} PeerConnection
   * @param {number} setupTimeoutMs The stream closes unless it carries a link by then.
   */
  constructor(PeerConnection, setupTimeoutMs) {
    this.#connection = new PeerConnection({ iceServers: [] });
    this.#dataChannel = this.#connection.createDataChannel("", { negotiated: true, id: 0 });
    this.#dataChannel.binaryType = "arraybuffer";
    this.#dataChannel.onmessage = ({ data }) => this.#handlePeerMessage(data);
    this.#dataChannel.onclose = () => this.close();
    this.#setupTimer = setTimeout(() => this.close(), setupTimeoutMs);
    /** @type {Promise<void>} */
    this.closing = new Promise((resolve) => {
      this.#resolveClosing = resolve;
    });
    /** @type {Promise<boolean>} */
    this.opening = new Promise((resolve) => {
      this.#dataChannel.onopen = () => resolve(true);
      this.closing.then(() => resolve(false));
    });
  }

  /** Whether the stream has been passed to the worker. */
  get isAttached() {
    return this.#workerChannel !== undefined;
  }

  /** Returns this end's offer or, after `setRemoteDescription` with an offer, its answer. */
  async createDescription() {
    const connection = this.#connection;
    const gathering = new Promise((resolve) => {
      connection.onicecandidate = ({ candidate }) => candidate ?? resolve(undefined);
    });
    await Promise.race([connection.setLocalDescription(), this.closing]);
    await Promise.race([gathering, sleep(GATHERING_TIMEOUT_MS)]);
    return convertToDescription(connection.localDescription?.sdp ?? "");
  }

  /**
   * @param {Parameters<typeof convertToSdp>[1]} role
   * @param {string} description
   */
  async setRemoteDescription(role, description) {
    const type = role === "offer" ? "offer" : "answer";
    const sdp = convertToSdp(description, role);
    this.#remoteSdp = sdp;
    await Promise.race([this.#connection.setRemoteDescription({ type, sdp }), this.closing]);
  }

  /**
   * Resolves to whether the peer answers at a candidate that it announced, which for an mDNS name
   * proves that it is on this LAN. ICE alone also accepts any sender that knows the password, as a
   * peer-reflexive candidate.
   */
  async verifyLocality() {
    if (!(await this.opening)) return false;
    for (let pollCount = 0; !this.#isClosed; pollCount++) {
      /** @type {Map<string, any>} */
      const reports = new Map();
      (await this.#connection.getStats()).forEach((report, id) => void reports.set(id, report));
      const isProof = (/** @type {RTCIceCandidatePairStats} */ pair) =>
        pair.type === "candidate-pair" &&
        pair.nominated &&
        pair.state === "succeeded" &&
        reports.get(pair.remoteCandidateId)?.candidateType === "host";
      if ([...reports.values()].some(isProof)) return true;
      if (pollCount % POLLS_PER_LOOKUP === 0) await this.#repeatLookups();
      await sleep(POLL_INTERVAL_MS);
    }
    return false;
  }

  /** Chromium sends one mDNS query per candidate, and Firefox answers none before it has our answer. */
  async #repeatLookups() {
    for (const candidate of this.#remoteSdp.match(/candidate:.+/g) ?? [])
      await this.#connection.addIceCandidate({ candidate, sdpMid: "0" }).catch(() => {});
  }

  /**
   * Exchanges `StreamMessage`s with the worker on the channel `name`.
   * @param {string} name
   */
  attachWorker(name) {
    const channel = new BroadcastChannel(name);
    channel.onmessage = ({ data }) => this.#handleWorkerMessage(data);
    this.#workerChannel = channel;
    this.opening.then((isOpen) => isOpen && !this.#isClosed && channel.postMessage("open"));
  }

  close() {
    if (this.#isClosed) return;
    this.#isClosed = true;
    clearTimeout(this.#setupTimer);
    this.#connection.close();
    this.#workerChannel?.postMessage("close");
    this.#workerChannel?.close();
    this.#resolveClosing();
  }

  /** @param {ArrayBuffer | string} message */
  #handlePeerMessage(message) {
    if (this.#isClosed || typeof message === "string") return this.close();
    if (!this.#earlyMessages) return this.#workerChannel?.postMessage(new Uint8Array(message));
    this.#earlyMessages.push(message);
    const byteCount = this.#earlyMessages.reduce((sum, early) => sum + 1 + early.byteLength, 0);
    if (byteCount > MAX_EARLY_BYTES) this.close();
  }

  /** @param {StreamMessage} message */
  #handleWorkerMessage(message) {
    if (typeof message === "string") return this.close();
    const earlyMessages = this.#earlyMessages ?? [];
    this.#earlyMessages = undefined;
    clearTimeout(this.#setupTimer);
    for (const early of earlyMessages) this.#handlePeerMessage(early);
    try {
      for (let offset = 0; offset < message.length; offset += MAX_MESSAGE_BYTES)
        this.#dataChannel.send(message.subarray(offset, offset + MAX_MESSAGE_BYTES));
    } catch {
      // The channel has closed, or its buffer is full. A stream must not continue after a gap.
      this.close();
    }
  }
}
