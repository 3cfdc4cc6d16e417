# The format of voice notes

## Problem

A note was whatever `MediaRecorder` produced by default at 16 kbit/s: Opus in WebM from Chromium, and in Ogg from Firefox.
The app supports iOS 16.4, whose audio element plays Opus only in CAF files. Safari added Ogg in 18.4.
That comes from quotations of MDN's codec guide, caniuse and WebKit's release notes. No iPhone was available.

## Options

| Format | Per minute | Needs | Result |
|---|--:|---|---|
| Opus in WebM or Ogg, 16 kbit/s | 120 kB | Nothing | iOS 16.4 offers only a download |
| AAC in MP4, 24 kbit/s | 180 kB | The platform's encoder. Safari has one, Firefox none, and Chromium one on some systems | **Used where the recorder offers it** |
| G.711 µ-law in WAV, 8 kHz | 480 kB | 40 lines | Used elsewhere at first |
| MP3, 24 kbit/s, encoded by the node | 180 kB | `rusty_mp3` 1.0.5, under Apache-2.0 | **Used elsewhere** |
| MP3, 24 kbit/s, encoded by the page | 180 kB | An encoder. `@breezystack/lamejs` 1.2.7 is 169 kB minified and 58 kB with gzip | Rejected, because it is under the LGPL |
| Opus, repackaged as CAF by the receiver | 120 kB | Readers for WebM and Ogg | Not built. caniuse lists only constant bit rates, and it cannot be tested without an iPhone |
| Opus, decoded by the receiver in WebAssembly | 120 kB | libopus, those readers, and `wasm-unsafe-eval` in the native app's policy | Not built. `opus-decoder` 0.7.12 is 68 kB with gzip. It would also play the notes that exist already |

Sizes per minute are computed from the bit rate.

## The encoder's settings

The input was 11.4 s of one speaker, the channel announcements of `alsa-utils`, at 16 kHz. FFmpeg decoded each result, and `pystoi` compared it with the input.
STOI estimates intelligibility from 0 to 1, and ignores everything above 5 kHz. Nobody listened.

| Encoder | Sample rate | kbit/s | Per minute | STOI |
|---|--:|--:|--:|--:|
| µ-law | 8 kHz | 64 | 480 kB | 0.994 |
| **`rusty_mp3`** | **16 kHz** | **24** | **182 kB** | **0.990** |
| `rusty_mp3` | 16 kHz | 16 | 122 kB | 0.964 |
| `rusty_mp3` | 12 kHz | 16 | 122 kB | 0.973 |
| `rusty_mp3` | 8 kHz | 16 | 123 kB | 0.967 |
| `rusty_mp3` | 8 kHz | 8 | 62 kB | 0.882 |
| LAME, for comparison | 16 kHz | 16 | 121 kB | 0.971 |
| libopus, for comparison | 16 kHz | 16 | 111 kB | 0.990 |

A minute takes 0.2 s to encode on one server core. A WebAssembly module with only the encoder is 53 kB with gzip.

## Decision

Every member can play a note, which matters more than its size. MP3 at 24 kbit/s is the smallest setting that is as intelligible as Opus, at 1.6 times its size.
Rates below 16 kHz need MPEG 2.5, which is no ISO standard and could not be tried on an iPhone.

The encoder is in the node, behind `POST /v1/speech`, so the pages need no build step and no `wasm-unsafe-eval`. In a browser it holds up the engine while it runs.
If the AAC encoder fails at its start, the recording continues in the default format and becomes MP3. If that conversion fails, the recording is sent as it is.

## What was checked

Chromium on Linux decodes the MP3 of a 440 Hz tone with an error below 0.05 per sample, and Chromium records and plays a note.
Firefox, the AAC recorder and playback on iOS were not run. Notes that earlier releases recorded stay Opus.
