# A device in the browser

## Problem

Members have phones, and the binary does not run on them. The targets were a download of 1.5 MB, a warm start in 1 s
with 100,000 entries, a catch-up within 1.5 times the native time, and 150 MiB of memory.

## Where the node runs

Synchronous file handles exist only in a dedicated worker, which rules out a service worker or a shared worker as the
host. Every tab therefore starts a worker, and a Web Lock picks the one that opens the store. Requests travel over a
`BroadcastChannel`, also from the leader's own tab, so there is one path to test. A write whose node ended before the
reply is repeated only if that is harmless, which an `Idempotency-Key` ensures for entries. The key is saved with a draft's first
character, not at the send, because a killed browser loses its last writes to local storage.

The screens call `fetch` and know nothing of the host. The tests of the screens passed on the browser host unchanged.

An update first did not activate in its test: the page asked for it and started the app at once, and the browser switches
service workers only while the old one is idle. The page now waits for the switch before it loads anything else.

## Download size

The engine after Brotli. The code base grew during these steps, so rows compare only with the one marked.

| Build | Raw | Brotli |
|---|--:|--:|
| `opt-level = "s"`, default SQLite | 7.15 MB | 1.81 MB |
| A: later code; `"z"` but for hashing, signatures and SQLite; SQLite without FTS5, R-tree, sessions and JSON | 6.18 MB | 1.747 MB |
| A with `wasm-opt -Oz` | 5.67 MB | 1.755 MB |
| A with functions ordered by name | 6.18 MB | 1.722 MB |
| A with both, without inlining and merging | 5.77 MB | 1.711 MB |
| Later code again, without the 450 kB that build the OpenAPI document | 5.88 MB | 1.744 MB |

`wasm-opt` takes 90 s and gains 2% at best, so it is not used. **The target is missed: the whole app is 1.95 MB.** No part
dominates. Of 5.3 MB of code, the project's crates are 1.7 MB, instances of `BTreeMap` and of sorting 1.2 MB, SQLite and
other C 0.7 MB, and axum's handler wrappers 0.35 MB. Rebuilding the standard library for size needs a nightly compiler
and was not tried.

## Start and memory

A trace of one warm start of 590 ms had the engine fetched at 176 ms, and the app's first request only at 441 ms, after
its modules had loaded one level of imports at a time through the service worker. The page now lists them for preloading.
The gain is not known: the screens were rewritten at the same time, and the machine's load moved single starts between
0.6 and 1.4 s. With the new screens a start takes 1.1 to 1.5 s, and memory rose from 112-118 to 127-165 MiB. Bundling the
modules is the next thing to try.

Chromium's own CPU throttling does not reach workers, so the benchmark stops and continues the whole browser instead.

## Files and long timelines

The file database flushed a commit for every 32 KiB block. It now has a write-ahead log and 16 KiB pages, and flushes once per file.
Adding 6 MB went from 827-852 ms to 217-269 ms, and the slowest call meanwhile from 164-298 ms to 64-78 ms (three alternating
runs; the two changes were not measured apart). A database of release 0.2.0 keeps its small pages and took 653 ms in one run.

A refresh fetched every loaded post again. Fetching 60 around the screen and rendering only changed rows still left a like among
2,000 posts at 600-660 ms: the profile was the diff of unchanged rows, style recalculation and painting. `contain: content` gained
about 10%. Dropping the posts that are more than 350 from the screen gave 185-204 ms. The machine's load average was about 40.

## Other browsers

Playwright drives an unmodified Firefox only up to 1.64; later versions send a command that Firefox 153 and 157 lack. WebKitGTK 2.50
compiles the engine, but has no file system under WebDriver and no synchronous file handles without it. The store has therefore never
run in WebKit. ESLint's rules come straight from MDN's compatibility data, because the current plug-ins for that need Node.js 22.

## Checks

2,021 acknowledged entries survived 40 kills of all browser processes, half of them with no relay to restore from. A kill
leaves the operating system's cache intact, so this does not test the flush against a power loss. The history checker
found no violation with two browser devices in one run of 44 faults and 3,700 acknowledged entries.
