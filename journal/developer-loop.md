# The developer loop

At 0.4.0 an edit in the node cost about 170 s of WebAssembly optimization before any browser test or reproduction, and the only check took 28 minutes.

Every figure below is from one 32-core machine that other builds kept at a load average of 40 to 150, and is one run unless two are given.
Wall times are therefore upper bounds, and CPU seconds are the better comparison.

## The browser engine

`build.rs` ran a second Cargo with link-time optimization (LTO), and the binary embedded the result. So every edit in the node rebuilt the engine, and
every edit of a screen recompiled the command-line crate and the lab.

Now a script builds the engine. A debug binary reads it and the screens from the checkout when it runs, and a release binary embeds them.

| Engine | Raw | Brotli | Build from nothing |
|---|--:|--:|--:|
| Shipped: `opt-level = "z"`, LTO, one codegen unit, Brotli 11 | 8.6 MB | 2.43 MB | 308 s, with 8 jobs |
| Quick: `"s"`, no LTO, incremental, Brotli 4 | 12.2 MB | 3.16 MB | 120 s, and 3 s for wasm-bindgen and Brotli |

The two rows are from different commits of the same hour. After an edit of a screen, both builds together take 1 s and compile nothing.

- CI runs every browser test on the shipped engine. Its build is off the critical path, and several tests depend on its size.
- A release build could have kept calling the script. The lab's release build would then still wait for it. Instead `build.rs` rejects an engine that is
  older than its sources, because that engine may speak another wire version than its relay. The cost is one more command after an update; `scripts/install` runs both.
- Without the `debug-embed` feature, rust-embed follows a symbolic link outside its directory. The web app therefore serves only listed names.

## After an edit in the node

One changed line in a method of `App`, compiling the node's library alone:

| Options | Wall, s | CPU, s |
|---|--:|--:|
| `opt-level = 1`, as kept | 28, 25 | 64, 56 |
| With `lto = "off"` | 21, 16 | 20, 16 |
| `opt-level = 0` | 6, 6 | 5, 6 |

All targets take 54 s and 132 CPU s: 31 s for that library, then 22 s for its unit tests. Code generation is 25 of the 31 s, and hardly parallel. The likely
cause is that rustc groups methods by their type, so that all of `App` is one codegen unit; this was not confirmed. Linking is no factor: the toolchain already uses LLD, and
a binary takes 1 to 2 s.

The faster options were not adopted. The Rust tests use 1,200 to 1,400 CPU s, so a slowdown of 5% would cancel either gain in `scripts/check`. That slowdown was not measured.
Incremental Clippy takes 31 and 34 instead of 61 CPU s, but needs 1.3 GB and runs beside the build, so it is off too.

`scripts/build-bindings` compiled the node a second time, because the generator was a feature of the bindings crate. The generator is now an installed tool, and the script reuses the tests' build.

## `scripts/check`

| Stage, after that edit | From, s | To, s | CPU, s |
|---|--:|--:|--:|
| Formatting and the linters of scripts | 0 | 22 | 14 |
| Clippy, native and WebAssembly | 0 | 61 | 90 |
| Build | 0 | 62 | 155 |
| 50 seeds | 62 | 79 | 85 |
| Rust tests, 12 at a time | 62 | 329 | 1,412 |

That is 329 s at a load average of 90. One test is the whole critical path: `long_root_costs_a_new_follower_at_most_4_kib_more` took 265 s there, and 172 s in
another run at that load. The next longest takes 75 s. It links 5,000 devices one by one, which is 170 of the 172 s. Four of five stack samples were in `check_revocations`, which got all of the user's devices at each change of the root.
It now gets only the devices that some branch shows as not live, and the test takes 5 s at a load average of about 50.

## CI

CI was a sequence of phases, each waiting for its slowest member. `scripts/stages.py` starts each stage when its own dependencies have passed, with one stage for every three cores, and prints the
start, end and CPU time of each. On two cores that is one at a time, beside those that only wait.

| Stage | Work | Note |
|---|--:|---|
| Native build from nothing | 2,100 CPU s | 169 s on the idle machine |
| Release 0.2.0 with its engine | 980 CPU s | Its native crates now compile while the engine is optimized |
| Reproductions but the two longest, on 0.4.0 | 830 CPU s, 6,800 s of waiting | An eighth of a core each, so one runs per core |
| Browser tests in Chromium | 610 CPU s | 296 s with 5 workers and a release binary |
| Linters, partly built | 800 CPU s | |
| Two scenarios | 140 CPU s | 55 s together |

The critical paths are the build and then `backup_outlasts_response_timeout`, which waits 630 s, and the build of 0.2.0 and then two scripts that download for 8 minutes.
Those three start as early as they can. Their timeouts are the subject of the tests, so they were not shortened.

With every stage started as early as possible, the tests in real time shared the machine with compilers and with each other, and the last four minutes were idle.
They now wait in four groups: the Rust tests, the browser tests, the light stages and the reproductions. Replaying the stage durations of a 940 s run in that order gives about 1,000 s, without the tests in Firefox, which that run did not reach.

### Fixtures instead of earlier releases

Not done, because they remove almost no build:

| Release | Why a script must run it |
|---|---|
| 0.1.0 | `migration_without_room_strands_store` starts it again after a failed upgrade, and its store is 22 MB compressed |
| 0.2.0, 0.3.0 | Rollbacks of a relay, and upgrades of an installed browser app |
| 0.4.0 | None. But an extracted store counts as a restored copy unless the test forges its file identity, and its script tests the first start after an upgrade in place |

These builds run beside the others, and `scripts/test-reproductions` builds only the releases that the selected scripts name. No script only links with an earlier peer;
`doctor_names_the_side_that_must_upgrade_at_both_ends` tests the refusal.

### Open reproductions

An open script that passed was only counted. It now fails the run, unless it declares that it depends on timing. Two Firefox scripts that were open then passed in 1 and 2 of 4 runs, which is why the exception exists.

## Measured times

Single runs on one virtual machine with 32 cores, with the system packages and Cargo's downloads present.

| Command | State | Time |
|---|---|--:|
| `.ci/run` at `cd641b12` | A fresh clone, which also builds four earlier releases. One reproduction failed at its 60 s timeout, off the critical path. | 887 s |
| `scripts/check` at the same sources | After changes in every crate, beside reproductions that mostly wait | 181 s |

The stages that compute had ended after 474 s, and the other reproductions after 690 s. The rest belongs to the two stages that test long timeouts. Neither command was timed on two cores.
