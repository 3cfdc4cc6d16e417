/** Records voice notes in a format that every supported browser plays. See journal/voice-format.md. */

import { InputError } from "./errors.js";

const AAC_OPTIONS = { mimeType: "audio/mp4;codecs=mp4a.40.2", audioBitsPerSecond: 24_000 };
/** The parameters of G.711, which has one byte per sample. */
const WAVE_SAMPLE_RATE = 8000;
const WAVE_FORMAT_MULAW = 7;
const WAVE_HEADER_BYTES = 58;
const MULAW_BIAS = 132;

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

/** @param {number} sample From -1 to 1. */
function encodeMulaw(sample) {
  const magnitude = Math.min(Math.round(Math.abs(sample) * 0x8000) + MULAW_BIAS, 0x7fff);
  const exponent = 24 - Math.clz32(magnitude);
  const mantissa = (magnitude >> (exponent + 3)) & 0x0f;
  return ~((sample < 0 ? 0x80 : 0) | (exponent << 4) | mantissa) & 0xff;
}

/** @param {number} sampleCount An even number, because RIFF chunks are aligned. */
function createWaveHeader(sampleCount) {
  const encodeInteger = (/** @type {number} */ value, /** @type {number} */ byteCount) =>
    Uint8Array.from({ length: byteCount }, (_, index) => value >>> (8 * index));
  return [
    ["RIFF", encodeInteger(WAVE_HEADER_BYTES - 8 + sampleCount, 4), "WAVE"],
    ["fmt ", encodeInteger(18, 4), encodeInteger(WAVE_FORMAT_MULAW, 2)],
    // Channels, samples per second, bytes per second, bytes per frame, bits per sample, extra bytes.
    [encodeInteger(1, 2), encodeInteger(WAVE_SAMPLE_RATE, 4), encodeInteger(WAVE_SAMPLE_RATE, 4)],
    [encodeInteger(1, 2), encodeInteger(8, 2), encodeInteger(0, 2)],
    ["fact", encodeInteger(4, 4), encodeInteger(sampleCount, 4)],
    ["data", encodeInteger(sampleCount, 4)],
  ].flat();
}

/** @param {Blob} recording */
async function convertToWave(recording) {
  // Decoding resamples to the rate of the context.
  const context = new OfflineAudioContext(1, 1, WAVE_SAMPLE_RATE);
  const audio = await context.decodeAudioData(await recording.arrayBuffer());
  const channels = Array.from({ length: audio.numberOfChannels }, (_, index) =>
    audio.getChannelData(index),
  );
  const samples = new Uint8Array(audio.length & ~1).map((_, index) =>
    encodeMulaw(channels.reduce((sum, channel) => sum + channel[index], 0) / channels.length),
  );
  return new File([...createWaveHeader(samples.length), samples], "voice.wav", {
    type: "audio/wav",
  });
}

/**
 * iOS 16.4 plays no Opus in WebM or Ogg, which is all that some browsers record.
 * @param {Blob} recording
 */
async function createPlayableFile(recording) {
  const [type] = recording.type.split(";");
  if (type === "audio/mp4") return new File([recording], "voice.m4a", { type });
  return convertToWave(recording).catch((error) => {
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
