/**
 * Opens the node's WebRTC streams: to devices that a relay introduces, to devices that are paired by
 * codes, and to native nodes. No STUN or TURN server is used.
 */

import { formatStreamName, READY_CHANNEL, WEBRTC_CHANNEL } from "./channels.js";
import { WebRtcStream } from "./webrtc-stream.js";

/** As long as a relay keeps an introduction. */
const SETUP_TIMEOUT_MS = 15_000;
const PAIRING_TIMEOUT_MS = 600_000;
const MAX_INTRODUCTION_COUNT = 12;
/** Every native node has this DTLS certificate. The Noise link inside authenticates and encrypts. */
const LISTENER_FINGERPRINT = "1fe2686073b7cac4a00353dc99c90b1bdf2550b832b6171dfefdc15e16364e54";
/** A native node's ICE username and password are this many digits of its key. A relay accepts any. */
const CREDENTIAL_LENGTH = 24;

const workerChannel = new BroadcastChannel(WEBRTC_CHANNEL);
/** @type {Set<WebRtcStream>} */
const streams = new Set();
/** The streams that are being set up, by relay link and id. @type {Map<string, WebRtcStream>} */
const introductions = new Map();
/** @type {HTMLIFrameElement | undefined} */
let restrictedFrame;

/**
 * Returns the constructor of a frame that may not use the camera or the microphone. A page that may
 * use either gets IP addresses as candidates instead of mDNS names, and no relay carries those.
 */
function getRestrictedConstructor() {
  restrictedFrame ??= document.documentElement.appendChild(
    Object.assign(document.createElement("iframe"), {
      allow: "camera 'none'; microphone 'none'",
      hidden: true,
    }),
  );
  return /** @type {typeof window} */ (restrictedFrame.contentWindow).RTCPeerConnection;
}

/** @param {ConstructorParameters<typeof WebRtcStream>} parameters */
function createStream(...parameters) {
  const stream = new WebRtcStream(...parameters);
  streams.add(stream);
  stream.closing.then(() => streams.delete(stream));
  return stream;
}

/** @param {WebRtcMessage} message */
function sendToNode(message) {
  workerChannel.postMessage(message);
}

/**
 * @param {WebRtcStream} stream
 * @param {boolean} isInitiator
 */
function startNearbyLink(stream, isInitiator) {
  const streamName = formatStreamName(crypto.randomUUID());
  stream.attachWorker(streamName);
  sendToNode({ type: "nearby", streamName, isInitiator });
}

/** @param {SignalCommand} command */
async function handleSignal({ relayLink, id, kind, description }) {
  const key = `${relayLink}/${id}`;
  if (kind === "answer") return introductions.get(key)?.setRemoteDescription(kind, description);
  if (introductions.has(key) || introductions.size >= MAX_INTRODUCTION_COUNT) return;
  const stream = createStream(getRestrictedConstructor(), SETUP_TIMEOUT_MS);
  const isOffer = kind === "invite";
  introductions.set(key, stream);
  try {
    if (!isOffer) await stream.setRemoteDescription("offer", description);
    const ownDescription = await stream.createDescription();
    sendToNode({ type: "signal", relayLink, id, isOffer, description: ownDescription });
    if (await stream.verifyLocality()) startNearbyLink(stream, isOffer);
  } finally {
    introductions.delete(key);
    if (!stream.isAttached) stream.close();
  }
}

/** @param {DialCommand} command */
async function dialListener({ streamName, address, key = "0".repeat(CREDENTIAL_LENGTH) }) {
  const stream = createStream(RTCPeerConnection, SETUP_TIMEOUT_MS);
  stream.attachWorker(streamName);
  await stream.createDescription();
  const credential = key.slice(0, CREDENTIAL_LENGTH);
  const description = `${credential},${credential},${LISTENER_FINGERPRINT},${address.replace(/[[\]]/g, "")}`;
  await stream.setRemoteDescription("listener", description);
}

/** @param {SignalCommand | DialCommand} command From the worker of this page. */
export function handleCommand(command) {
  return command.type === "signal" ? handleSignal(command) : dialListener(command);
}

/**
 * Starts a pairing, in which the users carry the descriptions. It answers `offer` if there is one.
 * @param {string} [offer]
 */
export async function startPairing(offer) {
  const stream = createStream(RTCPeerConnection, PAIRING_TIMEOUT_MS);
  try {
    if (offer) await stream.setRemoteDescription("offer", offer);
    return {
      description: await stream.createDescription(),
      acceptAnswer: (/** @type {string} */ answer) => stream.setRemoteDescription("answer", answer),
      completion: stream.opening.then((isOpen) => {
        if (isOpen) startNearbyLink(stream, !offer);
        return isOpen;
      }),
      cancel: () => void (stream.isAttached || stream.close()),
    };
  } catch (error) {
    stream.close();
    throw error;
  }
}

/** Tells the peers at once that the worker with their links has ended. */
function closeAttachedStreams() {
  for (const stream of streams) if (stream.isAttached) stream.close();
}

new BroadcastChannel(READY_CHANNEL).onmessage = ({ data }) => data.nodeId || closeAttachedStreams();
document.addEventListener("freeze", closeAttachedStreams);
addEventListener("pagehide", closeAttachedStreams);
