# Release 0.5.0 at full size

It continues [time-breakdown.md](time-breakdown.md). Each question needs more than one machine: 8,000 devices take about 7,000 processor seconds in a rejoin, and a power loss needs a disk that forgets.

## The flood

### Question

The flood collapsed at 8,000 devices, and the growth of its repairs does not show with 216. A relay that is short of memory now starts no repair for an evicted chunk, and admits its parent's fills by size.
Does `valley-flood` finish, and if not, which cause starts the repairs? Its stores need 24 machines of 8 cores for devices and 7 for relays, as before.

### Result

One run at `c5567fc9` with the unused seed 91501. That commit precedes the order by absence, the fixes for joins and the faster claim window.

| | Long backlogs | Short backlogs |
|---|--:|--:|
| Joint bound | 564 s | 30 s |
| p50; p99; last | 1,192; 1,265; 1,486 s | 1,075; 1,154; 1,157 s |
| p99 by host | 1,261 to 1,371 s | 1,154 to 1,156 s |
| Direct chats, p50; p99 | 184; 876 s | 154; 780 s |
| Newest entries, p50; p99 | 765; 1,182 s | 689; 1,014 s |
| Devices' time: waiting for the uplink; the relay's store | 64%; 16% | 69%; 13% |

All 515 million entries were right. The 2,576 violations are late deliveries, and one device that finished 11 s after the scenario's end. The slowest join took 590 s, and live entries 15 s at p50 and 1,090 s at p99.

**It finishes, at 2.2 times its bound, and the order is wrong.** Whether the changes made it finish is not known: the earlier run, on another seed, was stopped at 1,150 s with 95% unfinished, and this one looked the same at that time.
The relays sent 12.7 GB: 8.5 of fetches and pulls, 1.3 of pushes, 1.2 of repeats and 1.0 of circuits. The earlier run had 3.0 GB of repeats and circuits when it was stopped.
The missing entries fell by 70,000 a second during the burst and the two crashes, and by 300,000 to 460,000 from 400 s on.

Both relays held their limit of 384 MiB, and one reached 92,000 circuits and 2.0 GiB. The relays together started 378,000 repairs:

| Cause | Repairs |
|---|--:|
| The channel has no fills | 249,963 |
| A port does not acknowledge | 42,882 |
| Its digest differs | 41,486 |
| It lost an update | 36,122 |
| Its fill failed or brought nothing | 7,126 |

So two thirds are in channels without fills, which the changes for memory did not touch. The busiest backhaul was 79 to 87% used, and the uplinks 75 and 84%. By reading, a short backlog
cannot end before its relay has the long backlog of the same channel from other valleys, which would explain why both end together. That was not traced.

## The rejoins and the storms

### Question

What do `valley-rejoin` with and without mirrors and `valley-storm` take in the release, on a seed that nobody tuned on? Short absences now get credit first, which 400 devices cannot show with a full uplink.
`valley-rejoin-half-lan` and `valley-storm-restore` have never run at their size. Each takes 25 machines of 8 cores, five of them for relays, as the earlier figures did.

### Result

One run each, without an unfinished device. The mirrored run and that of seed 77031 had 19 machines for devices instead of 20.

| Scenario, seed | Commit | Bound | p50 | p99; by host | Slowest join | Live p99 | Late | From the relays | Uplinks in use |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Rejoin, 91511 | `39083ca9` | 49.8 s | 39 s | 73 s; 68-77 s | 20 s | 21 s | 0 | 857 MB | 95%, 97% |
| Rejoin, 77031 | `39083ca9` | 55.5 s | 50 s | 81 s; 78-83 s | 17 s | 53 s | 0 | 948 MB | 92%, 92% |
| Mirrored, 91511 | `39083ca9` | 49.8 s | 47 s | 87 s; 75-92 s | 24 s | 12 s | 0 | 900 MB | 93%, 89% |
| Half LAN, 91503 | `052fc26b` | 185 s | 200 s | 217 s; 215-218 s | 8 s | 37 s | 132 | 2,684 MB | 99%, 99% |
| Restore, 91504: long | `052fc26b` | 75 s | 173 s | 247 s; 205-254 s | 42 s | 180 s | 3,476 | 2,529 MB | 96%, 86% |
| The same: short | | 18 s | 125 s | 165 s; 158-199 s | | | | | |

- **The reference's p99 has not improved since 0.4.0.** It is 1.46 and 1.47 times its bound on the two seeds; 73 s is the smaller bound, not a gain. Its median has.
- **Mirrors cost 14 s on this seed,** and devices waited for the relay's store 21% of the time. The bytes explain 3 s of that.
- **With half of the LAN links, the catch-up takes 1.18 times its bound.** Both uplinks are full throughout.
- **The restored devices' storm now finishes,** at 3.3 times its joint bound. The relays received 825 MB of fills.

The compressed text was not run again; its figure is from `f74ebfeb`, and the notice's from `f9210c3a`.

## The claim window in the storm

### Question

The storm took 77 s at `052fc26b` and 95 s at `39083ca9`, on different seeds. Between them, [the claim window](short-returns.md) began to open faster while no relay meters, as after a restart.
Is that the cause? Each commit runs the other's seed, on 25 machines.

### Result

| Seed, joint bound | Commit | Long p50; p99 | p99 by host | Short p50; p99 | Slowest join | Live p99 | Late | From the relays |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 91502, 40.7 s | `052fc26b` | 62; 77 s | 75-80 s | 28; 48 s | 18 s | 39 s | 0 | 793 MB |
| | `39083ca9` | 69; 94 s | 80-97 s | 34; 55 s | 18 s | 45 s | 24 | 821 MB |
| 91513, 44.7 s | `052fc26b` | 78; 106 s | 92-111 s | 48; 61 s | 28 s | 62 s | 25 | 969 MB |
| | `39083ca9` | 73; 95 s | 89-100 s | 46; 62 s | 16 s | 56 s | 22 | 930 MB |

Each commit is faster on one seed, and both of the later runs had slower machines, so these runs show no effect of the window. It stays. The 77 s that met the target was the best of four runs.

## Three valleys

### Question

More than one valley has not returned at once since wire version 2. Do 20,000 devices in three valleys finish, and does the backhaul between their relays become the limit? At the same number of devices
per machine that takes 48 machines, and 8 for relays.

### Result

`valley-rejoin` with `online.devices=20000`, `online.valleys=[0,1,2]`, `events.0.devices=20000` and seed 91531, at `39083ca9`, had no violation. Its bound is 42 s, its p50 47 s and its p99 92 s.
The p99 was 58 to 70 s on 45 hosts, and 85 to 99 s on three. The six uplinks were 87 to 94% used and the busiest backhaul at most 69%, so the backhaul is not the limit. The largest relay had 538 MiB.
The targets at 8,000 devices are missed, so the whole cooperative was not run.

## Real delay and loss

### Question

The lab's shaper models delay and loss above TCP. Do credit and fills hold when the kernel's congestion control sees real ones at an MTU of 1,500, and when a relay's machine loses power at the peak?
`valley-rejoin-1k` answers that with three machines of 8 cores for devices and three of 4 for relays. Three machines of 2 cores repeat the power losses, because the rule for committing a failed import has changed since.

### Result

At `b2e28701` with seed 91521 and 8 relays. The network had 100 ms between devices and relays, 60 ms between relays' machines, and lost 1% each way; the shaper limited rates and modelled the LAN.
The machine of one of the valley's two relays, and of two others, lost power at 33 s and resumed at 50 s. Every relay had its logged commits, and the run had no violation and no unfinished device.

| Bound | p50 | p99 | Slowest join | Live p99 | From the relays | Uplinks in use |
|--:|--:|--:|--:|--:|--:|--:|
| 49 s | 83 s | 108 s | 23 s | 81 s | 120 MB | 38%, 99% |

The bytes did not grow, so credit holds. But the resumed relay sent 35 MB against its sibling's 87, although it was down for only 17 s. Too few devices returned to it, which was not traced. No run without the fault was made.

The three small machines had 33 power losses with 43,014 acknowledged entries and 920 files, and lost none. The slowest delivery after a restart took 15.9 s.
