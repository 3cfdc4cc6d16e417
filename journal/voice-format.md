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
| G.711 µ-law in WAV, 8 kHz | 480 kB | 40 lines | **Used elsewhere** |
| MP3, 24 kbit/s | 180 kB | An encoder. `@breezystack/lamejs` 1.2.7 is 169 kB minified and 58 kB with gzip | Rejected, because it is under the LGPL |
| Opus, repackaged as CAF by the receiver | 120 kB | Readers for WebM and Ogg | Not built. caniuse lists only constant bit rates, and it cannot be tested without an iPhone |
| Opus, decoded by the receiver in WebAssembly | 120 kB | libopus, those readers, and `wasm-unsafe-eval` in the native app's policy | Not built. It would also play the notes that exist already |

Sizes per minute are computed from the bit rate.

## Decision

Every member can play a note, which matters more than its size. A WAV note is four times as large as before and has telephone bandwidth.
One of over 125 s exceeds the 1 MB that the app prefetches, so it is fetched when it is played.
`createPlayableFile` in `voice.js` is the only function that a smaller format has to replace.

If the AAC encoder fails at its start, the recording continues in the default format and becomes WAV.

## What was checked

Chromium and Firefox on Linux decode the WAV of a 440 Hz tone with an error below 0.05 per sample, and Chromium records and plays a note.
The AAC recorder and playback on iOS were not run. Notes that earlier releases recorded stay Opus.
