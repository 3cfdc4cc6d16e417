/** The worker's end of the streams under links. */

import { formatStreamName, WEBRTC_CHANNEL } from "./channels.js";

/** Marks the address of a native node that is dialled by WebRTC. */
const WEBRTC_PREFIX = "webrtc:";
/** A relay sees only whole messages, and a large one would make a slow link look dead. */
const MAX_MESSAGE_BYTES = 1024;

/** @typedef {{sendBytes: (bytes: Uint8Array<ArrayBuffer>) => void, close: () => void}} Socket */

/**
 * @param {Device} device
 * @param {bigint} link
 * @param {string} address
 * @returns {Socket}
 */
function openWebSocket(device, link, address) {
  const scheme = location.protocol === "https:" ? "wss" : "ws";
  const socket = new WebSocket(`${scheme}://${address}/link`);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => device.handleOpen(link);
  socket.onmessage = ({ data }) => device.handleBytes(link, new Uint8Array(data));
  socket.onclose = ({ code }) => device.handleClose(link, `WebSocket close code ${code}`);
  return {
    sendBytes(bytes) {
      for (let offset = 0; offset < bytes.length; offset += MAX_MESSAGE_BYTES) {
        if (socket.readyState !== WebSocket.OPEN) return;
        socket.send(bytes.subarray(offset, offset + MAX_MESSAGE_BYTES));
      }
    },
    close: () => Object.assign(socket, { onopen: null, onmessage: null, onclose: null }).close(),
  };
}

/**
 * Opens the channel to a WebRTC stream that a page holds.
 * @param {string} streamName
 * @param {(message: StreamMessage) => void} handleMessage
 * @returns {Socket}
 */
function openPageSocket(streamName, handleMessage) {
  const channel = new BroadcastChannel(streamName);
  channel.onmessage = ({ data }) => handleMessage(data);
  return {
    sendBytes: (bytes) => channel.postMessage(bytes),
    close() {
      channel.postMessage("close");
      channel.close();
    },
  };
}

/**
 * @param {() => Device} getDevice
 * @returns {Sockets}
 */
export function createSockets(getDevice) {
  /** @type {Map<bigint, Socket>} */
  const sockets = new Map();
  /**
   * @param {bigint} link
   * @param {string} streamName
   * @param {() => void} handleOpen
   */
  function addPageSocket(link, streamName, handleOpen) {
    const socket = openPageSocket(streamName, (message) => {
      if (message === "open") handleOpen();
      else if (message === "close") getDevice().handleClose(link, "the WebRTC connection closed");
      else getDevice().handleBytes(link, message);
    });
    sockets.set(link, socket);
  }
  /** @param {MessageEvent<WebRtcMessage>} event */
  new BroadcastChannel(WEBRTC_CHANNEL).onmessage = ({ data }) => {
    if (data.type === "nearby") getDevice().openNearbyLink(data.streamName, data.isInitiator);
    if (data.type === "signal")
      getDevice().sendSignal(data.relayLink, data.id, data.isOffer, data.description);
  };
  return {
    dialLink(link, address, key) {
      try {
        if (address.startsWith(WEBRTC_PREFIX)) {
          const streamName = formatStreamName(crypto.randomUUID());
          addPageSocket(link, streamName, () => getDevice().handleOpen(link));
          postMessage({
            type: "dial",
            streamName,
            key,
            address: address.slice(WEBRTC_PREFIX.length),
          });
        } else {
          sockets.set(link, openWebSocket(getDevice(), link, address));
        }
      } catch (error) {
        getDevice().handleClose(link, String(error));
      }
    },
    attachLink(link, streamName) {
      if (link === undefined) openPageSocket(streamName, () => {}).close();
      else addPageSocket(link, streamName, () => {});
    },
    handleSignal(relayLink, id, kind, description) {
      postMessage({ type: "signal", relayLink, id, kind, description });
    },
    sendBytes: (link, bytes) => sockets.get(link)?.sendBytes(bytes),
    closeLink(link) {
      sockets.get(link)?.close();
      sockets.delete(link);
    },
  };
}
