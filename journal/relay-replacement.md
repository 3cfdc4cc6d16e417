# Replacing and upgrading a relay

## Problem

An empty relay at the address of a dead mirror left every group unmirrored, and nothing said so. Three releases called
themselves 0.1.0, each with another wire version, and a migration could not be undone.

## Decisions

The options were compared by argument. Only the chosen ones were built.

| Question | Option | Effect |
|---|---|---|
| When a mirror counts as replaced | After some days of silence | It needs a wall clock, and names no successor. |
| | An accepted key gives its address another user id (chosen) | Immediate, and no impostor is suggested. The device must remember former relays. |
| Who moves the chats | The device, without asking | A relay would learn rosters that no admin gave it. |
| | Each admin, once (chosen) | A chat whose admins are all away keeps the dead mirror. Two default mirrors cover that time. |
| Transactions | One for all groups | The node would pause for 1 to 3 s with 1,000 groups, and one failing group would block the rest. |
| | 32 groups per step, each with its own savepoint (chosen) | An interrupted call leaves the prompt, with the remaining groups. |
| Later frames | Skipping unknown ones | The sender cannot know whether an answer will come. |
| | Feature bits in the handshake (chosen) | 14 bytes more per link, with the version. |
| A relay's two codes | Guessing the other port | Right only for the default ports. It remains the last resort. |
| | One URL with the TCP address in its fragment (chosen) | A camera opens the app, and every device finds its port. |
| The backup before a migration | Kept until somebody deletes it | Deleted messages would stay on the disk for ever. |
| | Kept for 14 days (chosen) | |

A responder no longer closes a link with another wire version at once, because the driver discards unsent bytes on closing, and the
dialler needs the version byte to say which side must upgrade.

## 1,000 groups of one admin

Development builds on a 32-core AMD EPYC machine at a load average of 20 to 70.

| Admin's upload | Until the new mirror has confirmed all | Uploaded |
|---|--:|--:|
| Loopback, `bench mirror-replacement`, three runs | 5.7 s (5.4 to 6.4) | |
| 1 Mbit/s, one run each at three commits | over 120 s, 102 s, 108 s | over 14.6, 12.7, 13.4 MB |
| 1 Mbit/s, 300 groups | 25 s | 3.1 MB |
| 1 Mbit/s and 100 ms through a proxy, release build of `ac2b901`, one run | 70 s | 8.4 MB |
| The same, with a trial that delays a repeated request by 60 ms per group of the device | 65 s | 7.7 MB |
| And a trial that pushes no update back to its relay, two runs; dropped | 66 s, 67 s | 7.9, 8.0 MB |

The slow link is full throughout, but not with useful data. A trace of 600 groups had 1,315 complete join sessions of 2.2 kB, because
several circuits for one group open before the first ends. Another 2 MB of 8.2 reached the relay's router and were not attributed.
[mirrors.md](mirrors.md#a-replacement-under-load) has the fixes, and the runs with 600 devices.

At `ac2b901` each group has one join session, 2.2 MB in all. Requests take 1.0 MB, and 0.44 MB with the first trial. The mirror also gets one batch per group that it already has.

At `cdc7744`, three runs of `bench mirror-replacement-slow-link` took 56.5, 57.7 and 57.9 s, with 8.1 to 8.3 MB in both directions. Two runs just before it took 59.6 and 58.7 s.
The upload is full throughout. In a trace, the mirror got 2.1 MB of messages, 1.3 MB of membership logs and 1.5 MB of public logs and inboxes.
Another 0.4 MB was duplicate batches, and 0.2 MB unlinked ones.

## Under load

`relay-replacement.toml` with 90 devices, 2,000 members, 300 groups and 4 relays; 390 groups and direct chats move. Single runs.

| State | Receipts p50 / p99 / max | Late of 307 | Busiest relay |
|---|--:|--:|--:|
| First run | 1.0 / 5.6 / 6.6 s | 0 | 48 CPU-s |
| Mirrors check their key packages for gaps | 1.0 / 123 / 131 s | Up to 19 | 226 CPU-s |
| A larger cache of root states | 2.4 / 14.8 / 121 s | 1 | 78 CPU-s |
| The check also stops at the first gap; the host was less loaded | 1.3 / 6.5 / 6.8 s | 0 | 59 CPU-s |

No run left a log incomplete on the new mirror. A late receipt is a missed wake of 10 s: the next comes 120 s later. In the second
state, a profile put 80% of a mirror's time into replaying members' roots, because the cache held eight long roots and no short one.

## At full size

```sh
shardfeed-lab run scenarios/relay-replacement.toml --set seed=1 \
  --set topology.relay_valleys=4 --set run.lead_time_s=10 --set run.duration_s=480
```

All completed runs, of release builds on 12 cores of a shared 32-core machine, with the stores on tmpfs. None left a log incomplete on the new mirror.
Builds, tests or a benchmark shared those cores from about second 100 of most runs, and in the first two throughout. [mirrors.md](mirrors.md#a-replacement-under-load) has the earlier runs.

| Build | Seed | Load average | Receipts p50 / p99 / max, s | Violations, of receipts | Missed wakes |
|---|--:|--:|--:|--:|--:|
| `70c6968` | 4127 | 34 to 146 | 2.4 / 11.5 / 14.3 | 0 of 1,318 | 14 of 613 |
| The same | 1 | 23 to 68 | 2.5 / 123 / 126 | 23 of 1,813 | 13 of 570 |
| With `f9225fa`, `2f427a1` and `00565fd`; the whole router traced | 1 | 19 to 56 | 3.4 / 22.0 / 123 | 5 of 1,813 | 24 of 570 |
| The same; circuits traced, and a profile at the peak | 1 | 15 to 30 | 2.4 / 13.4 / 29.1 | 0 of 1,813 | 3 of 570 |
| `cdc7744` without `134acd1` | 1 | 21 to 56 | 2.4 / 14.8 / 28.5 | 0 of 1,813 | 5 of 570 |
| The same | 4127 | 13 to 30 | 2.0 / 11.2 / 12.2 | 0 of 1,318 | 3 of 613 |
| `cdc7744` | 2 | 7 to 40 | 3.1 / 21.2 / 123 | 12 of 1,482 | 13 of 551 |
| The same; circuits traced, and the devices at `nice 8` | 2 | 30 to 66 | 4.0 / 123 / 126 | 28 of 1,482 | 12 of 551 |

In the second run, all 20 listed violations were in one group, whose members got the roster only after about 120 s. A traced repetition, stopped early, showed
a group with those members whose admin confirmed during a wake. The change reached another user's phone 0.5 s after that wake had ended.

| Cause | Evidence | Fix |
|---|---|---|
| Leaving the sibling reset the only session toward the awake members | The receiver closed that link 2 s into the session | `00565fd`: it waits until the link has no circuit |
| A relay's router kept a closed link until the link's queued messages were stored | 2.4 s on the sibling and 6.8 s on the new relay, which still chose the link as a partner | `2f427a1` |
| A mirror sent `Recipients` after its `Hello` | 1 to 3 sessions per run failed as out of order, and none afterwards | `f9225fa` |
| Each refresh of a LAN link's table hashed every follow | Listing candidates took 8.7% of the devices' time | `cdc7744`: 135 to 127 CPU-seconds in the 14 s of the peak; the first figure includes about 1% of tracing |

The first three fixes were measured only together. `saturated_s` now reads the cores of the affinity mask.

Two earlier trials stay out. Keeping the sibling for 40 to 120 s only moves the resets. Opening no direct circuit during a handshake could save at most 785 of 25,953 circuits.

### What still fails

In seed 2, three sleeping members with 11 devices woke between seconds 60 and 69, and got one roster each only at the next wake.
One admin had its own roster, and no receipt before it slept.

The 12 cores are over 90% busy for 10 to 24 s from second 60. Each device needs only about 0.2 CPU-seconds then, but a relay's threads wait three to five times as long as they run.
The devices' profile has no large item: control sessions take 28%, of which a group's visibility is 6%, and slot tables took 12%.
With the devices at a lower priority, the forwarders were the limit for 2 s instead of 16 s, and more receipts were late.
Saturation is therefore likely but not shown to be the cause: no run had enough cores, and one member was late for the same group in both runs of seed 2.

## Seed 2 on more cores

At `fbb1203`, on 20 cores that were saturated for 7 s, seed 2 had no violation, and its slowest receipt took 10.2 s. That build also has the fixes for
key changes and for joins through a mirror, so the run does not show that saturation alone caused the late receipts on 12 cores.
