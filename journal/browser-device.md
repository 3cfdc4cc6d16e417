# A device in the browser

## Problem

Members have phones, and the binary does not run on them. The targets were a download of 1.5 MB, a warm start in 1 s
with 100,000 entries, a catch-up within 1.5 times the native time, and 150 MiB of memory.

## Where the node runs

Synchronous file handles exist only in a dedicated worker, which rules out a service worker or a shared worker as the
host. Every tab therefore starts a worker, and a Web Lock picks the one that opens the store. Requests travel over a
`BroadcastChannel`, also from the leader's own tab, so there is one path to test. A write whose node ended before the
reply fails and is not repeated, because it may have been committed.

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

## Checks

2,021 acknowledged entries survived 40 kills of all browser processes, half of them with no relay to restore from. A kill
leaves the operating system's cache intact, so this does not test the flush against a power loss. The history checker
found no violation with two browser devices in one run of 44 faults and 3,700 acknowledged entries.
