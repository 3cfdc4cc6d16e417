/**
 * Converts between SDP and descriptions of the form `UFRAG,PASSWORD,FINGERPRINT,HOST:PORT[,...]`,
 * which hold all that differs between two data-channel sessions.
 */

const DESCRIPTION_PATTERN = /^([\w+/]{1,64}),([\w+/]{1,64}),([\da-f]{64})((?:,[\w.:-]+:\d+){0,4})$/;
/** An mDNS name, or a private IPv4 address. A page that may use the camera has the latter. */
const LOCAL_HOST_PATTERN =
  /^([\da-f-]{36}\.local|(10\.\d+|192\.168|169\.254|172\.(1[6-9]|2\d|3[01]))\.\d+\.\d+)$/;
const MAX_CANDIDATE_COUNT = 4;
const HOST_PRIORITY = 2_113_937_151;

/**
 * Returns the description of `sdp`, with only the candidates that cannot leave the LAN.
 * @param {string} sdp
 */
export function convertToDescription(sdp) {
  const readField = (/** @type {string} */ name) => new RegExp(`a=${name}(\\S+)`).exec(sdp)?.[1];
  const candidates = [...sdp.matchAll(/ udp \d+ (\S+) (\d+) typ host/gi)]
    .filter(([, host]) => LOCAL_HOST_PATTERN.test(host))
    .map(([, host, port]) => `${host}:${port}`);
  const fingerprint = readField("fingerprint:sha-256 ")?.replaceAll(":", "").toLowerCase();
  return [readField("ice-ufrag:"), readField("ice-pwd:"), fingerprint]
    .concat(candidates.slice(0, MAX_CANDIDATE_COUNT))
    .join();
}

/**
 * @param {string} description
 * @param {"offer" | "answer" | "listener"} role A listener is a native node, which may have any
 *   address. The candidates of a browser are dropped unless they are local.
 */
export function convertToSdp(description, role) {
  const match = DESCRIPTION_PATTERN.exec(description);
  if (!match) throw new SyntaxError(`invalid WebRTC description: ${description}`);
  const [, usernameFragment, password, fingerprint, addresses] = match;
  const candidates = [...addresses.matchAll(/,([^,]+):(\d+)/g)]
    .filter(([, host]) => role === "listener" || LOCAL_HOST_PATTERN.test(host))
    .map(([, host, port], index) => `${index} 1 udp ${HOST_PRIORITY} ${host} ${port} typ host`);
  const lines = [
    ...["v=0", "o=- 0 0 IN IP4 0.0.0.0", "s=-", "t=0 0"],
    ...(role === "listener" ? ["a=ice-lite"] : []),
    ...["m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0"],
    ...[`a=ice-ufrag:${usernameFragment}`, `a=ice-pwd:${password}`],
    `a=fingerprint:sha-256 ${fingerprint.toUpperCase().replace(/..(?!$)/g, "$&:")}`,
    `a=setup:${{ offer: "actpass", answer: "active", listener: "passive" }[role]}`,
    ...["a=sctp-port:5000", "a=max-message-size:65536"],
    ...candidates.map((candidate) => `a=candidate:${candidate}`),
  ];
  return `${lines.join("\r\n")}\r\n`;
}
