# Long returns: repeats between relays, and parts for pulls

It continues [fetching.md](fetching.md#a-long-return), and [relay-memory.md](relay-memory.md) continues it. Figures of the simulated network replay exactly. Those of the lab are single runs on a saturated machine.

## Repeats

`a_long_return_repeats_under_a_tenth_of_its_backlog` has 8 households, 4.8 MB of text and two relays of 10 kB/s, whose limit also covers their backhaul. A trace of every report, fill and import showed these causes:

| Cause | Change |
|---|---|
| The backlog lay behind a *child* relay. That relay acknowledged first, so it won the election of the head, although no update led to its digest. The devices were confirmed to different bases, found to differ one by one, and each base needed a copy over the backhaul. | A pinned relay that is ahead has no vote, and its publication has no size limit. A congested relay confirms no device meanwhile. |
| Live entries overtook that backlog and counted as lost, and a second loss or difference started circuits. | Under congestion a device's loss is left to the digests, and a port gets fills while its digest changes. |
| A fill that began in the middle of a fetch repeated the chunks of that fetch. | The relay ends the fetch. A fill's labels also cover the updates that follow it. |
| The relays did not meter steadily. An upload limit builds no queue, so the uplink's window stayed far above the load of 8 links. | The window counts as at most half a second of the limit. |
| One channel sent the sibling relay nothing for 250 s, while other turns took that link. The sibling's devices got the entries over their LANs, and it moved its head to them over 20 times. | The backhaul has twice the devices' share of a limit. A pinned relay's backlog has the class `Shared`, and an `Offer` announces it. |

Time, and repeats and circuits. Each row includes those above it. One copy per household takes 240 s, and the backhaul's copies come on top.

| | Seed 1 | Mirrored | Seed 2 | Mirrored | Seed 3 | Mirrored |
|---|--:|--:|--:|--:|--:|--:|
| Before | 640 s; 3.73 MB | 630 s; 2.66 MB | | | | |
| Parts for pulls | | 510 s; 1.85 MB | | | | |
| The first three changes | 620 s; 2.99 MB | 460 s; 0.73 MB | | | | |
| Metering under a limit | 450 s; 1.05 MB | 410 s; 0.58 MB | 510 s; 1.30 MB | 390 s; 0.24 MB | | |
| The backhaul's share | 390 s; 0.29 MB | 410 s; 0.46 MB | 490 s; 1.20 MB | 390 s; 0.25 MB | | |
| `Shared` and `Offer` | 420 s; 0.56 MB | 420 s; 0.43 MB | 470 s; 0.59 MB | 390 s; 0.45 MB | 420 s; 0.50 MB | 400 s; 0.34 MB |
| Naming stored previews in an open fetch; left out of the next three rows | 410 s; 0.43 MB | 450 s; 0.50 MB | 400 s; 0.60 MB | 390 s; 0.35 MB | 400 s; 0.31 MB | 390 s; 0.63 MB |
| With the replay of live updates and the reserve of credit for early classes | 430 s; 0.67 MB | 410 s; 0.88 MB | 450 s; 0.46 MB | 410 s; 0.71 MB | 420 s; 0.50 MB | 450 s; 1.15 MB |
| A waiter's timeout grows by its own last fetch's duration (not kept) | 410 s; 0.37 MB | 410 s; 0.81 MB | 450 s; 0.68 MB | 410 s; 0.75 MB | 440 s; 0.65 MB | 440 s; 1.03 MB |
| A part of a pull is cancelled when the LAN brings its topic | 430 s; 0.67 MB | 400 s; 0.43 MB | 460 s; 0.57 MB | 410 s; 0.28 MB | 420 s; 0.56 MB | 370 s; 0.14 MB |
| That, and naming stored previews (kept) | 410 s; 0.37 MB | 500 s; 0.58 MB | 380 s; 0.30 MB | 380 s; 0.26 MB | 390 s; 0.32 MB | 390 s; 0.43 MB |

The kept version wastes 4.6 to 9.9% of the backlog. The test's mirrored run is the worst of the six, so an unrelated change can push it over its tenth. In a trace of the largest remaining repeat, the two phones of a household fetched from different relays:
the holder's fetch waited at its relay for a minute, the other phone's claim timed out, and both were served. A takeover does not cancel the first fetch, and is granted even while the LAN's session delivers the holder's entries. The first three changes were not measured one by one.

## Parts for pulls

A pull was one claim of a whole topic, and a push that did not attach made all of it urgent. By reading, that uses up a link's share of the early classes, after which its direct chats count as backlog.

| Option | Outcome |
|---|---|
| Mirrors answer fills, and sessions no longer carry groups | Not built. Public topics would still need parts, and receipts and quotas rest on the session. |
| A pull of one named log for a live entry | Not built. A push does not identify a log that the device does not know. |
| **A limit on the response, by size and by number of logs** | Chosen. An export already starts with the newest logs. One planner (`subscriber/parts.rs`) serves offers and pulls. |

In `slow_links/priorities.rs`, 8 readers return to 6 groups of 200 kB and a direct chat of 90 kB each, through 40 kB/s. They finish after about 300 s.

| | Direct chats | Newest entries | Live entries |
|---|--:|--:|--:|
| Fills | 36 s | 37 s | 6 s |
| Fills, direct chats without their class | 281 s | | |
| Pulls without limits | 43 s | 227 s | 51 s |
| Pulls, limited only if the estimate exceeds a part and the relay meters | 43 s | 64 s | 26 s |
| Pulls, always limited on credit and at first after a long outage (kept) | 33 s | 35 s | 11 s |
| Those, direct chats without their class | 206 s | | |

The estimate of 300 B an entry was 3.5 times too low there, and each reader's first pull began before the metering. The first page of a timeline of 40 authors takes 8 s, as excerpts, and the same page without them 208 s.

## The flood

`valley-flood-300` with `online.devices=120`, `events.0.devices=96`, `events.1.devices=18` and `run.duration_s=450`. The bound is 214 s. The first column is 19ed023c or its parent. The second has parts and the first
four changes, but neither the later rows of the first table nor the last limits on pulls, and also the [small fills](storm.md). The runs' busiest backhaul was 5% and 17% used, so their relay trees probably differed.

| | Before | After |
|---|--:|--:|
| Long backlogs, p50; p99 | 339 s; 411 s | 342 s; 424 s |
| Their direct chats, p99 | 36 s | 36 s |
| Their newest entries, p50; p99 | 275 s; 390 s | 181 s; 374 s |
| Short backlogs, p50; p99 | 31 s; 52 s | 17 s; 38 s |
| Live entries during a catch-up, p90; p99 | 116 s; 313 s | 21 s; 307 s |
| Slowest join, all announcements | 12 s | 17 s |
| Late deliveries | 2 | 0 |
| From the relays; of that repeats | 168 MB; 7.0 MB | 179 MB; 11.5 MB |

The order improved, and the total did not. A run with parts alone, before [claim timeouts](second-copies.md) counted from the last reply, sent 195 MB and left 36 backlogs unfinished at its end.
Neither the whole flood nor `valley-150-long-outage` has run since.

## What remains

None of these was traced in the lab.

- Live p99. A group that comes by fills has no fetch for a live entry in an unknown log or behind a gap above 24 entries. [Fetching the gap as a part](long-gaps.md) was tried.
- Newest entries. Members of the valley upload newer entries after the first part has left, and those are at the end of a relay's log. One more `Newest` part, once the uploads have ended, would bring them.
- The LAN of 68 phones gets 1.95 copies, and households 1.35. A waiter's rounds run out when holders fetch smaller parts than it expects, and it then fetches for itself.
- Relays started 36 repairs because a fill failed, and 27 because a port did not acknowledge.
