/** Records a voice note for a draft, while a button is held or until the user ends it. */

import { reportError } from "../errors.js";
import { formatDuration, translate } from "../i18n.js";
import { html, useEffect, useLayoutEffect, useRef, useState } from "../ui.js";
import { startRecording } from "../voice.js";
import { isRepeatedPress, renderButton } from "./controls.js";
import { stopPlayback } from "./voice-note.js";

const MAX_VOICE_MS = 300_000;
/** A release before this much is recorded ends nothing: it was a tap, or the browser asked for the microphone. */
const MIN_HELD_MS = 500;
/** A release this far from the start of the press discards the recording. */
const CANCEL_DISTANCE_PIXELS = 70;
const TIMER_INTERVAL_MS = 250;

/**
 * @typedef {object} Recording
 * @property {"held" | "cancelling" | "locked"} mode A `locked` recording needs no press.
 * @property {number} startTime It is infinite until the microphone is open.
 * @property {() => Promise<OutgoingFile>} [stop]
 * @property {boolean} [isFinishing]
 */

/**
 * Leaving the screen ends a recording and keeps it in the draft.
 * @param {ReturnType<typeof import("../drafts.js").getDraft>} draft
 * @param {() => void} sendDraft
 */
export function useRecorder(draft, sendDraft) {
  const state = useRef(/** @type {Recording | null} */ (null));
  const [, setRevision] = useState(0);
  /** @param {Recording | null} recording */
  const setRecording = (recording) => {
    state.current = recording;
    setRevision((revision) => revision + 1);
  };

  /** @param {Recording["mode"]} mode */
  async function openRecording(mode) {
    if (state.current) return;
    draft.checkFileCount(1);
    stopPlayback();
    /** @type {Recording} */
    const recording = { mode, startTime: Infinity };
    setRecording(recording);
    const stop = await startRecording().catch((error) => {
      if (state.current === recording) setRecording(null);
      throw error;
    });
    // The user may have cancelled or left while the browser asked for the microphone.
    if (state.current !== recording) await stop();
    else setRecording(Object.assign(recording, { stop, startTime: performance.now() }));
  }

  /** @param {"discard" | "keep" | "send"} outcome */
  async function finishRecording(outcome) {
    const recording = state.current;
    if (!recording || recording.isFinishing) return;
    recording.isFinishing = true;
    try {
      const note = await recording.stop?.();
      if (!note || outcome === "discard") return;
      await draft.appendFiles([note]);
      if (outcome === "send") sendDraft();
    } catch (error) {
      reportError(error);
    } finally {
      setRecording(null);
    }
  }

  /** @param {Recording["mode"]} mode */
  function setMode(mode) {
    const recording = state.current;
    if (recording && recording.mode !== "locked" && recording.mode !== mode)
      setRecording(Object.assign(recording, { mode }));
  }

  function releaseButton() {
    const { mode = "locked", startTime = 0 } = state.current ?? {};
    if (mode === "cancelling") finishRecording("discard");
    else if (mode === "held" && performance.now() - startTime < MIN_HELD_MS) setMode("locked");
    else if (mode === "held") finishRecording("send");
  }

  useLayoutEffect(() => () => void finishRecording("keep"), []);
  return { recording: state.current, openRecording, finishRecording, setMode, releaseButton };
}

/** @typedef {ReturnType<typeof useRecorder>} Recorder */

/** @param {{recorder: Recorder}} props */
function Timer({ recorder: { recording, finishRecording } }) {
  const [elapsedMs, setElapsedMs] = useState(0);
  useEffect(() => {
    const updateTime = () =>
      setElapsedMs(Math.max(0, performance.now() - (recording?.startTime ?? Infinity)));
    const timer = setInterval(updateTime, TIMER_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [recording]);
  if (elapsedMs >= MAX_VOICE_MS) finishRecording("keep");
  return html`<span class="grow" role="timer">● ${formatDuration(elapsedMs / 1000)}</span>`;
}

/**
 * Returns the controls that replace the composer during a recording without a press.
 * @param {Recorder} recorder
 */
export function renderLockedRecording(recorder) {
  const { recording, finishRecording } = recorder;
  return (
    recording?.mode === "locked" &&
    recording.stop &&
    html`
    <div class="composer row wrap recording">
      <${Timer} recorder=${recorder} />
      ${renderButton(translate("cancel"), () => finishRecording("discard"))}
      ${renderButton(translate("done"), () => finishRecording("keep"), "primary")}
    </div>`
  );
}

/**
 * Records while it is held, and sends on its release. A tap or a key starts a recording without a press.
 * @param {{recorder: Recorder}} props
 */
export function HoldToTalkButton({ recorder }) {
  const { recording, openRecording, setMode, releaseButton } = recorder;
  const press = useRef(/** @type {PointerEvent | null} */ (null));
  /** @param {PointerEvent & {currentTarget: HTMLElement}} event */
  const startPress = (event) => {
    // This button replaces the one that sends, which a double tap may have been meant for.
    if (event.button !== 0 || !event.isPrimary || isRepeatedPress()) return;
    press.current = event;
    event.currentTarget.setPointerCapture(event.pointerId);
    openRecording("held").catch(reportError);
  };
  /** @param {PointerEvent} event */
  const movePress = ({ pointerId, clientX, clientY }) => {
    const start = press.current;
    if (start?.pointerId !== pointerId) return;
    const distance = Math.hypot(clientX - start.clientX, clientY - start.clientY);
    setMode(distance > CANCEL_DISTANCE_PIXELS ? "cancelling" : "held");
  };
  /** @param {PointerEvent} event */
  const endPress = ({ pointerId, type }) => {
    if (press.current?.pointerId !== pointerId) return;
    press.current = null;
    if (type === "pointerup") releaseButton();
    else setMode("locked");
  };
  const handleClick = (/** @type {MouseEvent} */ { detail }) =>
    detail === 0 && openRecording("locked").catch(reportError);
  // The click of a tap would reach the button that replaces this one.
  const preventDefault = (/** @type {Event} */ event) => event.preventDefault();
  const isCancelling = recording?.mode === "cancelling";
  return html`
    <button type="button" class="hold-to-talk" onPointerDown=${startPress} onPointerMove=${movePress} onPointerUp=${endPress} onPointerCancel=${endPress}
      onClick=${handleClick} onTouchEnd=${preventDefault} onContextMenu=${preventDefault}>${translate("holdToTalk")}</button>
    ${
      recording?.stop &&
      html`
      <div class="talking stack ${isCancelling ? "cancelling" : ""}">
        <${Timer} recorder=${recorder} />
        <p role="status">${translate(isCancelling ? "releaseToCancel" : "releaseToSend")}</p>
      </div>`
    }`;
}
