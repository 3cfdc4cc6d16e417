/** Plays voice notes, the unheard ones in sequence, and other audio files. */

import { reportError } from "../errors.js";
import { isUnheard, markHeard } from "../heard-notes.js";
import { formatDuration, translate } from "../i18n.js";
import { html, useLayoutEffect, useRef, useState } from "../ui.js";
import { renderButton, renderHint } from "./controls.js";
import { cachedUrls, cacheUrl, FileDownload, useDownload } from "./download.js";
import { renderIcon } from "./icons.js";

/** Firefox sometimes denies these although it has the decoder, so only a failed playback counts. */
const AAC_TYPES = ["audio/aac", "audio/mp4"];

/** All notes share it: iOS starts a sound without a tap only in an element that a tap has started. */
const player = document.createElement("audio");
/** The note that `player` has, or that is being downloaded for it. @type {HTMLElement | null} */
let activeNote = null;
/** Dispatches `change` when `activeNote` or the state of `player` changes. */
const playerEvents = new EventTarget();
for (const type of ["play", "pause", "timeupdate"])
  player.addEventListener(type, () => playerEvents.dispatchEvent(new Event("change")));

/** @param {HTMLElement | null} note */
function setActiveNote(note) {
  activeNote = note;
  player.pause();
  player.removeAttribute("src");
  playerEvents.dispatchEvent(new Event("change"));
}

/** Ends the playback, which a recording would otherwise pick up. */
export function stopPlayback() {
  setActiveNote(null);
}

/** @param {HTMLElement} note */
function playNextUnheardNote(note) {
  /** @type {HTMLElement[]} */
  const notes = Array.from(document.querySelectorAll(".voice-note"));
  const next = notes.slice(notes.indexOf(note) + 1).find((other) => other.matches(".unheard"));
  next?.scrollIntoView({ block: "nearest" });
  next?.querySelector("button")?.click();
}

/** @param {{entry: Entry, attachment: Attachment, path: string}} props */
export function AudioAttachment({ entry, attachment, path }) {
  const download = useDownload(path);
  const { blob_id, media_type, duration_s } = attachment;
  const [isPlayable, setPlayable] = useState(
    () => AAC_TYPES.includes(media_type) || player.canPlayType(media_type) !== "",
  );
  if (!isPlayable)
    return html`<${FileDownload} attachment=${attachment} path=${path} />${renderHint(translate("unplayableAudio"))}`;
  const fetchUrl = async () => {
    const blob = !cachedUrls.has(blob_id) && (await download.start(media_type));
    if (blob) cacheUrl(blob_id, blob);
    return cachedUrls.get(blob_id) ?? "";
  };
  return html`
    <div>
      <${duration_s ? VoiceNote : AudioFile} entry=${entry} attachment=${attachment} fetchUrl=${fetchUrl} handleError=${() => setPlayable(false)} />
      ${download.progress}
    </div>`;
}

/** @typedef {{entry: Entry, attachment: Attachment, fetchUrl: () => Promise<string>, handleError: () => void}} PlayerProps */

/** @param {PlayerProps} props */
function AudioFile({ attachment, fetchUrl, handleError }) {
  const [url, setUrl] = useState("");
  if (url) return html`<audio controls autoplay src=${url} onError=${handleError} />`;
  const content = html`${renderIcon("play")}<bdi class="truncate">${attachment.name}</bdi>`;
  return renderButton(content, () => fetchUrl().then(setUrl), "attachment");
}

/** @param {PlayerProps} props */
function VoiceNote({ entry, attachment, fetchUrl, handleError }) {
  const element = useRef(/** @type {HTMLElement | null} */ (null));
  const isActive = () => element.current !== null && activeNote === element.current;
  const [position, setPosition] = useState(
    /** @type {{seconds: number, isPaused: boolean} | null} */ (null),
  );
  useLayoutEffect(() => {
    const note = element.current;
    const updatePosition = () =>
      setPosition(isActive() ? { seconds: player.currentTime, isPaused: player.paused } : null);
    playerEvents.addEventListener("change", updatePosition);
    return () => {
      playerEvents.removeEventListener("change", updatePosition);
      if (activeNote === note) stopPlayback();
    };
  }, []);

  async function togglePlayback() {
    const note = /** @type {HTMLElement} */ (element.current);
    if (isActive() && !player.paused) return player.pause();
    if (!isActive() || !player.src) {
      const startsSequence = isUnheard(entry, attachment);
      setActiveNote(note);
      const url = await fetchUrl();
      if (!isActive()) return;
      player.onplaying = () => {
        markHeard(entry, attachment);
        playerEvents.dispatchEvent(new Event("change"));
      };
      player.onerror = handleError;
      player.onended = () => {
        stopPlayback();
        if (startsSequence) playNextUnheardNote(note);
      };
      player.src = url;
    }
    // After a refusal the note is paused, and another tap starts it. `onerror` reports a bad file.
    player.play().catch(console.info);
  }

  /** @param {{currentTarget: HTMLInputElement}} event */
  const seekPosition = ({ currentTarget }) => {
    player.currentTime = currentTarget.valueAsNumber;
  };
  const [isNew, isPlaying] = [isUnheard(entry, attachment), position && !position.isPaused];
  return html`
    <div ref=${element} class="voice-note ${isNew ? "unheard" : ""}">
      <button type="button" class="attachment" aria-pressed=${Boolean(isPlaying)} onClick=${() => togglePlayback().catch(reportError)}>
        ${renderIcon(isPlaying ? "pause" : "play")}
        ${translate("voiceNote", { duration: formatDuration(attachment.duration_s) })}
        ${isNew && html`<span class="dot" role="img" aria-label=${translate("unheard")} />`}
      </button>
      ${position && html`<input type="range" aria-label=${translate("playbackPosition")} max=${attachment.duration_s} step="any" value=${position.seconds} onInput=${seekPosition} />`}
    </div>`;
}
