# Sharing a catch-up over the LAN

## Problem

In valley-rejoin-1k, 1,000 devices lack 389 MB of content, which takes 249 s through the two relays' uplinks. The
uplinks are saturated for almost the whole rejoin and all devices finish close together, so the p99 is nearly the relay
bytes divided by the rate. Half of the floor allows 195 MB, signatures and protocol included.

## Bounds

At `aebb704`, The example `sharing_bound` (aebb704) computed the content
that must cross the relays. Signatures, headers and certificates add about 37%.

| Sharing | Content |
|---|--:|
| None | 388.8 MB |
| Among a member's devices | 129.6 MB |
| Among adjacent subscribers | 108.9 MB |
| Through any device on the LAN | 69.2 MB |

## Options

**An elected fetcher per topic** (rendezvous hashing) was not built. A choice among direct neighbours elects about 1.8
fetchers for two linked triangles of devices. A choice for the whole component needs state that lasts and must be
repaired when a device leaves. A fixed share also cannot move from a slow device to a fast one.

**Claims among adjacent subscribers** (f9fec4b). A device claims a topic just before it pulls, with few claims open at
once. Batches from relays and circuits were 155 MB with the joins, against 149 MB for the bound without them, so tuning
had nothing left to gain.

**Claims across non-members** (5fe7315). Group claims flood the whole LAN, and the data follows through circuits. The
p99 fell by 27%. Devices receive 48% more bytes over all links and use 23% more processor time, and phones forward for
neighbours that have their own relay link. A forwarding limit of 0 takes a phone
out. Public topics are left out: anyone could test which user a claim names, and most are too small to pay for a flood.

**Flooding the fetched batches** was not built: every phone would receive every group of its village.

## Measurements

Single runs on five 8-core machines, not alternated; other commits lie between the rows. Runs marked * shared the
machines with a second run. The first three rows reported false violations on relays, an error in the lab's expected
sets that d8113c5 fixed; the others had none. From the relay failure on, runs used `--set run.duration_s=300`.

| Commit | Change or shape | p99 | x floor | Relay bytes | Joins: first message, all announcements |
|---|---|--:|--:|--:|--:|
| 6ac3f43 | Adjacent claims | 118.6 s | 0.48 | 176 MB | 26 s, 53 s |
| 6578b32 | Repairs limited by queueing delay | 136.2 s | 0.55 | 186 MB | 9 s, 14 s |
| 6578b32 * | No LAN links | 410.1 s | 1.65 | 607 MB | 61 s, 76 s |
| 5fe7315 * | Claims across non-members | 99.2 s | 0.40 | 133 MB | 8 s, 12 s |
| b05bf1c * | Backhaul input first; batched advertisements | 108.1 s | 0.43 | 132 MB | 16 s, 34 s |
| b05bf1c * | The same with `MALLOC_ARENA_MAX=1` | 119.7 s | 0.48 | 137 MB | 22 s, 36 s |
| b05bf1c * | A relay down for 20 s | 128.4 s | 0.52 | 141 MB | 19 s, 42 s |
| b05bf1c * | Seed 2 | 121.0 s | 0.36 | 157 MB | 38 s, 51 s |
| b05bf1c * | 20% of devices with a relay link | 91.5 s | 0.42 | 108 MB | 13 s, 17 s |
| aa7c714 | Devices get a share of each step | 88.6 s | 0.36 | 127 MB | 22 s, 25 s |
| aa7c714 | Seed 2 | 108.1 s | 0.32 | 148 MB | 22 s, 39 s |
| aa7c714 | A relay down for 20 s | 104.3 s | 0.42 | 128 MB | 21 s, 25 s |
| aa7c714 | 20% of devices down for 5 s in every 20 s, for a minute | 98.9 s | 0.40 | 134 MB | 16 s, 22 s |

At b05bf1c the uplinks were almost idle for the first 15 to 20 s, because relays handled only backhaul input while they
caught up themselves. Other links now get a share of each step. One arena cut the relay's peak memory from 244 to
214 MB.

Without LAN links the target of 1.5 was missed. The batches alone were 1.44 x the content, joins included, and all bytes
1.56 x. [without-lan.md](without-lan.md) continues from there.

Joins during the rejoin miss their target of 10 s in every run, and became slower after 5fe7315. The cause was not
isolated.

## How much the neighbours add

Single runs on a shared 32-core VM: `valley-rejoin-1k.toml` with seed 7, cut to 300 devices, 3 valleys, 8,200 members, 1,230
groups and 1,875 kbit/s. The floor is 247 s. With `lan_peers = 2`, the devices of a member who has three link only to each other.

| Commit | `lan_peers` | p99 | Relay bytes |
|---|--:|--:|--:|
| 6cc2398, without 7fe8a8c | 3 | 93.6 s | 42.4 MB |
| 1ab78bd | 3 | 94.6 s | 42.5 MB |
| 4510184 | 3 | 90.8 s | 41.9 MB |
| 4510184 | 2 | 123.1 s | 57.1 MB |

## Claims that were never released

| Fault | Change | Result |
|---|---|---|
| Two claims that crossed on a link left the neighbours waiting for each other for 10 to 30 s, and the next claim could overwrite a queued release. | A release also goes toward the claim's source (fb4aa15). | A randomised test got stuck in 22 of 300 seeds before, and in none after. |
| The flood of a claim that lost to a neighbour's was never released, so members further away waited for the 20 s limit. | The loser ends its claim (b360da8). | This was the tail of `village-rejoin` with seed 5. |

## Wrong guesses

The first runs with 300 devices took 1.04 x the floor, with 100 s of idle uplinks at the start. A profile of all
processes pointed at search indexing. The cause was the lab's check on relays, which searched every topic for each
changed root head (6ac3f43).

## One mechanism for all topics

Claims existed twice: in sessions between adjacent subscribers, and as a flood for groups. A flood costs every link of a village two frames per
claim, and a circuit per member. That is too much for the thousands of public topics of a village, most of them under 1 kB.

| Option | Outcome |
|---|---|
| Flood public claims too | Not built: by calculation over a million frames per village. |
| The relay chooses who fetches | Not built. A member's devices use different relays. |
| Claims travel up a tree of the LAN, and the holder replies along their paths | Chosen. A claim costs one path, and needs no rank or delay. |
| A token for each pair of states | Not built. A member with an unsent message has a state of its own, and a group's weight would leak. Tokens count generations instead. |
| The holder keeps the batches that it received | Not built. It exports its changes on request, whichever way they arrived. |

| Fault | Change | Result |
|---|---|---|
| A village returns as many small trees. With 150 devices, 292 public topics got 601 grants. After a change of parent, a claim could wait for its own grant; 16 timed out. | `Held` tells a new parent of the holders, and a waiting phone accepts a grant. | 499 grants for 286 topics and no timeout; p99 3.9 to 1.8 s. The rest are fetched before the trees have joined. |
| Under congestion a phone gets about 2 kB/s, so a large group's holder needed longer than the 30 s limit. | The wait grows in proportion to the phone's own fetches, and continues while its link is busy. | See the table. |

`valley-rejoin-1k`, single runs on four 8-core machines, with a bound of 48.7 s. Other commits lie between them.

| Waiting | p99 | From relays | Group deltas | Circuits | Public | Timeouts |
|---|--:|--:|--:|--:|--:|--:|
| At most 30 s | 94.1 s | 143.8 MB | 86.7 MB | 13.3 MB | 30.2 MB | 2,045 |
| While the link is busy | 83.5 s | 125.8 MB | 75.5 MB | 9.7 MB | 29.0 MB | 449 |

The uplinks are full for the whole rejoin, so what remains is bytes. A third of the 38,000 grants fall in the first 10 s, while the trees are still joining;
how many of those are second copies was not counted. Devices receive 1.2 GB over all links, three times the content, because a reply crosses about six links.

## A window that grows on Busy

The guess was that a phone's queue of claims drains too slowly while its neighbours do the fetching. `eeeaad2` grew the window on each `Busy`,
up to 128 KiB. No difference exceeds the spread, so it was reverted.

| p99, s | Before | With it |
|---|---|---|
| `relay-loss`, three alternating rounds on 32 cores | 10.4, 8.0, 8.2 | 8.2, 9.2, 8.5 |
| `morning-return`, the same | 6.3, 7.0, 6.5 | 6.2, 5.9, 7.1 |
| `valley-rejoin` with 400 devices, seeds 1 and 7 | 67.3, 76.3 | 66.6, 78.0 |
| `valley-storm` with 400 devices, long and short backlogs | 115, 103 | 108, 98 |

"Before" is `b8ff7e1` in the first two rows. They had 600 devices, `history.omit_idle_logs=true`, `topology.relay_valleys=4` and `run.lead_time_s=10`.
`relay-loss` crashed one relay for 14 s in a run of 31 s, and `morning-return` had its rejoin at 28 s of 38 s.

The extra processor time of `morning-return` precedes its rejoin: the online devices' first sync causes 2,500 repairs for unknown bases and
15,000 delta requests. Its tail comes from outdated claim replies, after which a phone opens a LAN circuit.

## A base for what a session fetched

A holder that pulled a group from its mirror, or through a circuit, replied with neither chunks nor a base. Its neighbours on the sibling relay then got
the whole delta again. `329f77f` sends the holder's state as the base. [mirrors.md](mirrors.md#audits-bases-and-joins) has the runs.
