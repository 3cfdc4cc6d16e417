/** Links two browser devices without a relay: each scans a code that the other shows. */

import { QrCode, QrScanner } from "../components/codes.js";
import { FileButton, renderButton, renderHint, renderLink } from "../components/controls.js";
import { openDialog } from "../components/dialog.js";
import { InputError, reportError } from "../errors.js";
import { translate } from "../i18n.js";
import { decodePhoto } from "../qr-reader.js";
import { refreshQueries, status, useQuery } from "../session.js";
import { html, useEffect, useRef, useState } from "../ui.js";

/** Only the browser host serves this module. */
const HOST_MODULE_URL = "/host/webrtc.js";
const CODE_PATTERN = /^shardfeed-(offer|answer):([\da-f]{64}),([\w+/,.:-]+)$/;
/** A description has three fields before its candidates. */
const MIN_DESCRIPTION_FIELD_COUNT = 4;
const CONNECT_TIMEOUT_MS = 20_000;
const POLL_INTERVAL_MS = 200;

/**
 * @typedef {object} Pairing
 * @property {string} description This device's offer or answer.
 * @property {(answer: string) => Promise<void>} acceptAnswer
 * @property {Promise<boolean>} completion Whether the connection opened.
 * @property {() => void} cancel Does nothing once the connection is open.
 */

/**
 * @typedef {object} PairingState
 * @property {"starting" | "offer" | "answer" | "connecting" | "connected" | "failed" | "no_network"} step
 * @property {string} [code] What this device shows.
 */

/**
 * Whether a peer's `address` is that of another browser device.
 * @param {string} address
 */
export function isNearbyAddress(address) {
  return /^nearby:\d+$/.test(address);
}

function hasNearbyLink() {
  return status.peers.some((peer) => peer.connected && isNearbyAddress(peer.address));
}

/** Resolves to whether a link follows the connection. An incompatible release refuses it. */
async function waitForNearbyLink() {
  for (const deadline = Date.now() + CONNECT_TIMEOUT_MS; Date.now() < deadline;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    await refreshQueries();
    if (hasNearbyLink()) return true;
  }
  return false;
}

export function showPairingDialog() {
  openDialog(translate("pairNearby"), (close) => html`<${PairingSteps} close=${close} />`);
}

/** @param {{close: () => void}} props */
function PairingSteps({ close }) {
  const [state, setState] = useState(/** @type {PairingState} */ ({ step: "starting" }));
  const isAnyLinkOpen = useQuery(async () => hasNearbyLink());
  const step = state.step === "connected" && !isAnyLinkOpen ? "disconnected" : state.step;
  const [isScanning, setScanning] = useState(false);
  const current = useRef(
    /** @type {{pairing?: Pairing, userId?: string, isClosed?: boolean}} */ ({}),
  ).current;

  /** @param {string} [offer] */
  async function startPairing(offer) {
    /** @type {Pairing} */
    const pairing = await (await import(HOST_MODULE_URL)).startPairing(offer);
    current.pairing?.cancel();
    current.pairing = pairing;
    if (current.isClosed) return pairing.cancel();
    if (pairing.description.split(",").length < MIN_DESCRIPTION_FIELD_COUNT)
      return setState({ step: "no_network" });
    const step = offer ? "answer" : "offer";
    setState({ step, code: `shardfeed-${step}:${status.user_id},${pairing.description}` });
    pairing.completion.then(async (isOpen) => {
      const isLinked = isOpen && (await waitForNearbyLink());
      if (current.pairing === pairing) setState({ step: isLinked ? "connected" : "failed" });
    });
  }

  /** @param {string} text */
  async function handleCode(text) {
    setScanning(false);
    const [, kind, userId, description] = CODE_PATTERN.exec(text) ?? [];
    const { pairing } = current;
    if (!kind || !pairing) throw new InputError("errorInvalidPairingCode");
    current.userId = userId;
    if (kind === "offer") return startPairing(description);
    await pairing.acceptAnswer(description);
    setState({ step: "connecting" });
    setTimeout(pairing.cancel, CONNECT_TIMEOUT_MS);
  }

  useEffect(() => {
    startPairing().catch((error) => {
      console.warn(error);
      setState({ step: "failed" });
    });
    return () => {
      current.isClosed = true;
      current.pairing?.cancel();
    };
  }, []);

  if (isScanning) {
    /** @param {unknown} error */
    const handleError = (error) => {
      setScanning(false);
      reportError(error);
    };
    return html`
      ${renderHint(translate("pairing_scanning"))}
      <${QrScanner} handleText=${handleCode} handleError=${handleError} />
      ${renderButton(translate("cancel"), () => setScanning(false))}`;
  }
  const scanPhoto = async (/** @type {File[]} */ [file]) => handleCode(await decodePhoto(file));
  const scanControls = html`
    <div class="row">
      ${renderButton(translate("scanOtherPhone"), () => setScanning(true), "primary grow")}
      <${FileButton} icon="scan" label=${translate("scanQrCode")} accept="image/*" handleFiles=${scanPhoto} />
    </div>`;
  return html`
    <p role="status">${translate(`pairing_${step}`)}</p>
    ${state.code && html`<${QrCode} key=${state.code} text=${state.code} className="dense" />`}
    ${step === "offer" && scanControls}
    ${step === "connected" && renderLink(translate("openTheirProfile"), `#/users/${current.userId}`)}
    ${["failed", "no_network", "disconnected"].includes(step) && renderButton(translate("startAgain"), () => startPairing(), "primary")}
    ${renderButton(translate("close"), close)}`;
}
