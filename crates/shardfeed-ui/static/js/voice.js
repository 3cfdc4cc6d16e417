/** Records voice notes in a format that every supported browser plays. See journal/voice-format.md. */

import { encodeSpeech } from "./api.js";
import { InputError } from "./errors.js";

const AAC_OPTIONS = { mimeType: "audio/mp4;codecs=mp4a.40.2", audioBitsPerSecond: 24_000 };
/** The rate that the node's encoder expects. */
const SAMPLE_RATE = 16_000;

/**
 * Resolves to the recording once `signal` is aborted, and rejects if the encoder fails.
 * @param {MediaStream} stream
 * @param {MediaRecorderOptions} options
 * @param {AbortSignal} signal
 * @returns {Promise<Blob>}
 */
function recordStream(stream, options, signal) {
  return new Promise((resolve, reject) => {
    const recorder = new MediaRecorder(stream, options);
    recorder.addEventListener("dataavailable", ({ data }) => resolve(data));
    recorder.addEventListener("error", () => reject(new InputError("errorMicrophone")));
    signal.addEventListener("abort", () => recorder.state !== "inactive" && recorder.stop());
    recorder.start();
  });
}

/** @param {Blob} recording */
async function convertToMp3(recording) {
  // Decoding resamples to the rate of the context.
  const context = new OfflineAudioContext(1, 1, SAMPLE_RATE);
  const audio = await context.decodeAudioData(await recording.arrayBuffer());
  const channels = Array.from({ length: audio.numberOfChannels }, (_, index) =>
    audio.getChannelData(index),
  );
  const samples = new Int16Array(audio.length).map((_, index) => {
    const mean = channels.reduce((sum, channel) => sum + channel[index], 0) / channels.length;
    return Math.round(Math.max(-1, Math.min(1, mean)) * 0x7fff);
  });
  return new File([await encodeSpeech(samples)], "voice.mp3", { type: "audio/mpeg" });
}

/**
 * iOS 16.4 plays no Opus in WebM or Ogg, which is all that some browsers record.
 * @param {Blob} recording
 */
async function createPlayableFile(recording) {
  const [type] = recording.type.split(";");
  if (type === "audio/mp4") return new File([recording], "voice.m4a", { type });
  return convertToMp3(recording).catch((error) => {
    console.warn(`cannot convert a recording of type ${type}`, error);
    return new File([recording], `voice.${type.split("/")[1]}`, { type });
  });
}

/**
 * Starts to record from the microphone.
 * @returns {Promise<() => Promise<OutgoingFile>>} Ends the recording and returns it.
 */
export async function startRecording() {
  const stream = await navigator.mediaDevices?.getUserMedia({ audio: true }).catch(() => null);
  if (!stream) throw new InputError("errorMicrophone");
  const controller = new AbortController();
  const recordDefault = () => recordStream(stream, {}, controller.signal);
  // A platform's AAC encoder may refuse the bit rate, which shows only once it starts.
  const recording = MediaRecorder.isTypeSupported(AAC_OPTIONS.mimeType)
    ? recordStream(stream, AAC_OPTIONS, controller.signal).catch(recordDefault)
    : recordDefault();
  const startTime = performance.now();
  return async () => {
    const details = { duration_s: Math.ceil((performance.now() - startTime) / 1000) };
    controller.abort();
    for (const track of stream.getTracks()) track.stop();
    return { file: await createPlayableFile(await recording), details };
  };
}
