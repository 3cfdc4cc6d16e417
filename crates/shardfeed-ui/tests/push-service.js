/** A push service on loopback: RFC 8030 for a relay, and Mozilla's WebSocket protocol for Firefox. */

import { createHash, createPublicKey, randomUUID, verify } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";

const WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const TEXT_FRAME = 0x81;
/** This length means that the real one follows in 16 bits. No message here is longer. */
const EXTENDED_LENGTH = 126;

/**
 * Removes the first client frame from `bytes`, or returns `null` if it is incomplete.
 * @param {Buffer} bytes
 */
function splitFrame(bytes) {
  if (bytes.length < 6) return null;
  const isExtended = (bytes[1] & 0x7f) === EXTENDED_LENGTH;
  const start = isExtended ? 8 : 6;
  const end = start + (isExtended ? bytes.readUInt16BE(2) : bytes[1] & 0x7f);
  if (bytes.length < end) return null;
  const payload = bytes
    .subarray(start, end)
    .map((byte, index) => byte ^ bytes[start - 4 + (index % 4)]);
  const message = bytes[0] === TEXT_FRAME ? JSON.parse(Buffer.from(payload).toString()) : {};
  return { message, rest: bytes.subarray(end) };
}

/** @param {object} message */
function encodeFrame(message) {
  const payload = Buffer.from(JSON.stringify(message));
  const { length } = payload;
  const lengthBytes =
    length < EXTENDED_LENGTH ? [length] : [EXTENDED_LENGTH, length >> 8, length & 0xff];
  return Buffer.concat([Buffer.from([TEXT_FRAME, ...lengthBytes]), payload]);
}

/**
 * @param {string} authorization
 * @param {string} key The subscription's application server key.
 */
function isSignedBy(authorization, key) {
  const [, input = "", signature = ""] = authorization.match(/t=(.*)\.([^.]*), k=/) ?? [];
  const point = Buffer.from(key, "base64url");
  const [x, y] = [point.subarray(1, 33), point.subarray(33)].map((part) =>
    part.toString("base64url"),
  );
  const publicKey = createPublicKey({ key: { kty: "EC", crv: "P-256", x, y }, format: "jwk" });
  const options = { key: publicKey, dsaEncoding: /** @type {const} */ ("ieee-p1363") };
  return verify("sha256", Buffer.from(input), options, Buffer.from(signature, "base64url"));
}

export class MockPushService {
  origin = "";
  /** The body length of each accepted push. @type {number[]} */
  bodyLengths = [];
  /** The number of pushes that the browser has acknowledged. */
  deliveryCount = 0;
  /** The application server key of each subscription. @type {Map<string, string>} */
  keys = new Map();
  /** @type {import("node:stream").Duplex | undefined} */
  #socket;

  #server = createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    const channelID = request.url?.slice(1) ?? "";
    const key = this.keys.get(channelID);
    if (!key) return response.writeHead(410).end();
    if (!isSignedBy(request.headers.authorization ?? "", key)) return response.writeHead(401).end();
    this.bodyLengths.push(body.length);
    this.#socket?.write(
      encodeFrame({ messageType: "notification", channelID, version: randomUUID() }),
    );
    return response.writeHead(201).end();
  }).on("upgrade", ({ headers }, socket) => {
    const digest = createHash("sha1").update(headers["sec-websocket-key"] + WEBSOCKET_GUID);
    socket.write(
      "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n" +
        `sec-websocket-protocol: push-notification\r\nsec-websocket-accept: ${digest.digest("base64")}\r\n\r\n`,
    );
    this.#socket = socket;
    /** @type {Buffer} */
    let pending = Buffer.alloc(0);
    socket.on("error", () => socket.destroy());
    socket.on("data", (bytes) => {
      pending = Buffer.concat([pending, bytes]);
      for (let frame = splitFrame(pending); frame; frame = splitFrame(pending)) {
        pending = frame.rest;
        this.#handleMessage(frame.message);
      }
    });
  });

  /** @param {{messageType?: string, channelID: string, key: string, uaid?: string}} message */
  #handleMessage({ messageType, channelID, key, uaid }) {
    const sendAnswer = (/** @type {object} */ fields) =>
      this.#socket?.write(encodeFrame({ messageType, status: 200, channelID, ...fields }));
    if (messageType === "hello")
      sendAnswer({ uaid: uaid || randomUUID(), use_webpush: true, broadcasts: {} });
    if (messageType === "ack") this.deliveryCount += 1;
    if (messageType === "register") {
      this.keys.set(channelID, key);
      sendAnswer({ pushEndpoint: `${this.origin}/${channelID}` });
    }
    if (messageType === "unregister") {
      this.keys.delete(channelID);
      sendAnswer({});
    }
  }

  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (this.#server.address());
    this.origin = `http://127.0.0.1:${port}`;
  }

  stop() {
    this.#socket?.destroy();
    this.#server.closeAllConnections();
    this.#server.close();
  }
}
