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
