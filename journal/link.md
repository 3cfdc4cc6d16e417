# The link layer and the engine step

## Durability by construction

P1 asks for an fsync before a reply, before an entry is sent or shown, and before a peer is told
that it is stored. Enforcing that at each of those places needs a "durable up to" watermark in the
session, the router and every query. Instead the whole node is one state machine whose step commits
before it releases any output. The cost is that a node's storage work runs on one core and that a
query waits for the step in progress. The alternative, a store thread with watermarks, was not built.

## Why the link has its own acknowledgements

Priorities are useless once bytes sit in a socket buffer. By calculation, 4,000 devices with only
16 KiB each in flight on a 50 Mbit/s uplink are a 10 s queue, against a 24 s dead-link timeout and a
1.5 s target for live delivery. So the receiver acknowledges records, each link has a window, and
bulk bytes on all links share one more window. A batch is read from the store only when its link has
a turn, so the backlog costs the relay no memory.

Two rules for the shared window were considered:

| Rule | Result |
|---|---|
| Minimum + delivery rate x target delay, as for one link | Rejected on paper. If the access links are the slow part, every byte is in flight for longer than the target, the window collapses to its minimum, and 4,000 phones at 64 kbit/s would get 8 links' worth. |
| Steer by the queueing delay of 1 KiB probes on otherwise idle links | Built. A slow access link hardly delays a probe; a congested uplink delays all of them. |

## Pinning on first use

Two requirements conflict: a peer's key is pinned on first use, and a wiped relay, which has a new
key, must refill when members dial it. Refusing the new key would need action on every phone.
Accepting it silently would make the pin meaningless. A changed key is therefore served as the
stranger that it is, without the trust of a pinned relay, and is flagged in the peer list.
`KEY@host:port`, the form that a relay prints for members, is strict.

## Sharing the uplink

These changes followed release 0.1.0. Their gains were not recorded one by one.

| Commit | Problem | Change |
|---|---|---|
| 0b80ff5 | Fifty links shared the uplink at once, so a joiner got 5 kB/s and waited a second for each round trip. Priorities order only one link's bytes. | The scheduler moves bulk data on fewer links and paces it while a join runs. Acknowledgements are sent on request. A silent backhaul link is avoided after 4 s instead of 24 s. |
| 9285090 | Circuit handshakes and joins drew on the same tokens as multicast, so a rejoin could make a link drop live entries. | Multicast has its own rate limit on each link. |
| 6205650 | Round trips include the phone's processing and the queue toward the relay. Both shrank the window of an uplink that had no queue. | Acknowledgements carry the arrival time, and one-way delay steers the window. |
| 2d24aed | A link first sampled under load took the standing queue for its path's delay. | A new link gets a probe before any bulk data. |

## Joins during a rejoin

Every figure is one run on a shared 32-core VM whose processors were saturated for part of each run. Join times are the p99 to the
first message and to all announcements; the target is 10 s. The shapes are `valley-rejoin-1k.toml` with these `--set` values:

| Shape | Overrides |
|---|---|
| Full | None |
| 3 valleys | `population.valleys=3`, `population.members=8180`, `population.groups=1227` |
| 300 | `population.valleys=3`, `population.members=2700`, `population.groups=405`, `online.devices=300`, `events.0.devices=300`, `events.1.count=6`, `links.relay_uplink_kbit_s=1875` |
| No LAN | `topology.lan_peers=0`, `topology.relay_access=1` |
| Short | `run.duration_s=90`. The run stops before the catch-up ends and fails for that reason, so only its join times count. |

The number of joins must shrink with the uplink. With all 20 on 300 devices, the joins took 19 to 22 s, and their bytes alone need about 20 s.

| Version | Shape | Seed | Joins | Catch-up p99 |
|---|---|--:|--:|--:|
| 87c32df | Full | | 5.4 s, 10.3 s | |
| 2d24aed: one fetch per LAN, an idle source for each joiner, and other repairs yield from a join's start | Full | 1 | 4.2 s, 6.8 s | 90.4 s |
| | 3 valleys, no LAN, short | 1 | 3.3 s, 7.2 s | |
| | 300 | 2 | 3.0 s, 6.7 s | 69.5 s |
| | 300 | 3 | 3.8 s, 7.5 s | 73.9 s |
| | 300 | 4 | 4.3 s, 7.6 s | 74.4 s |
| | 300 | 5 | 5.8 s, 9.6 s | 80.0 s |
| 627ebe9: background joins | 3 valleys | 3 | 5.9 s, 11.1 s | 96.6 s |
| | 300, no LAN, short | 4 | 7.5 s, 10.3 s | |
| | 300 | 5 | 3.4 s, 7.8 s | 73.2 s |
| The least loaded member is the source (as in 3e29f99), with 3d2bf4d | 300, no LAN, short | 4 | 3.1 s, 12.2 s | |
| | 300 | 5 | 3.3 s, 9.4 s | 70.8 s |
| Only a new device prioritizes a shared join (45cdb61), with four other commits | 3 valleys | 3 | 5.7 s, 8.0 s | 85.6 s |
| | 300, no LAN, short | 4 | 3.2 s, 6.4 s | |
| | 300 | 5 | 4.6 s, 7.8 s | 73.0 s |
| | 300 | 8 | 3.7 s, 7.8 s | 61.6 s |
| | Full | 2 | **13.9 s, 18.4 s** | 95.4 s |

The relays' logs explain the earlier misses. At 627ebe9, three joiners shared one phone (seed 3), or two shared a source while a third waited (seed 4),
because only holders of the reference digest could serve them. 3d2bf4d, meant for new devices, made all of a user's devices fetch the group
at the same moment. The last two changes were tuned on seeds 3 to 5; seed 8 was new.

The miss of the full scenario with seed 2 is explained and fixed in [joins.md](joins.md).

### Keeping the uplink full

Pacing leaves part of the uplink unused. Without a LAN, a user's other devices join up to minutes later, and each paced the relay again: the
uplinks repeatedly ran at 77% to 90% for 20 s or more. Since 627ebe9 such a join is *background*, and those dips are gone.

| 300, no LAN, catch-up p99; both without 1ab78bd | Seed 3 | Seed 4 |
|---|--:|--:|
| Before | 371.6 s | 395.3 s |
| Background joins | 359.4 s | 395.6 s |

With seed 4, circuits moved slowly for the first 100 s of the second run, which used up the public backlog that otherwise fills later gaps.
The joins that users wait for still cost 2 to 5 s of uplink time. Making the other devices' joins not urgent at all was not built: their unique
digests would be merged, and a busy relay delays a group's other repairs during a merge.

One dip to zero was not the product's. It appeared at the same wall-clock second in three independent runs.

## A relay down at the peak

One of the valley's two relays is killed at 50 s and restarts at 70 s. No change was needed: the bytes received stay within about 1%.

| Version | Shape | Seed | Catch-up p99 without, with the crash | MB received by devices without, with |
|---|---|--:|--:|--:|
| 2d24aed | 300 | 2 | 69.5 s, 83.0 s | 245.5, 246.1 |
| | 300 | 3 | 73.9 s, 88.3 s | 231.3, 230.8 |
| | 300, 20 joins | 7 | 91.5 s, 99.8 s | 285.5, 285.7 |
| 45cdb61 | 300 | 5 | 73.0 s, 82.8 s | 247.3, 249.9 |
| | 3 valleys | 3 | 85.6 s, 94.5 s | 850.6, 854.3 |
