# How many repairs a relay runs at once

A relay paces what it sends, but group data first comes up from a member's phone over the same shared access link. The relay's only
control over that direction is the number of circuits that it opens.

Every figure is one run. "Local" is a shared 32-core VM with load averages between 20 and 140, so differences under about 10% mean
nothing, and join times vary by a factor of two. Join times are the p99 to the first message and to all announcements.

## 300 devices

`valley-rejoin-1k.toml` cut to 2 valleys, 2,700 members, 405 groups and 1,875 kbit/s uplinks; local; floor 259 s.

| Admission | p99 | Relay bytes | Failed repairs | Joins |
|---|---|---|---|---|
| Fixed budget of 4 MiB, up to about 1,000 circuits (23bf4cd) | 137 s | 59 MB | 21% | 42 s, 96 s |
| Budget steered to 300 ms of queueing delay, circuits weighted 6:1 over the relay's own backlog | 113 s | 51 MB | 1% | 11 s, 48 s |

With the fixed budget, repairs that were only queued reached the stall timeout and were spliced again.

## 1,000 devices

The small shape misled: on the full scenario (floor 249 s), steering cost catch-up time and helped only the joins. Weighting also slows
public transfers, and duplicates rose with it, probably because LAN claims then expire.

| Delay target | Weight | Budget during a join | Hardware | p99 | Relay bytes | Duplicate records | Joins |
|---|---|---|---|---|---|---|---|
| Fixed budget (6ac3f43) | none | all | 5 x 8 cores | 119 s | 176 MB | 5,838 | 26 s, 53 s |
| 250 ms (6578b32) | 6 | 1/8 | 10 x 4 cores | 128 s | 181 MB | 17,375 | 18 s, 26 s |
| 450 ms | 3 | 1/4 | local | 130 s | 186 MB | 28,403 | 15 s, 27 s |
| 450 ms, 4 KiB turns | 3 | 1/4 | 5 x 4 cores | 149 s | 197 MB | 44,968 | 22 s, 53 s |
| 450 ms | 2 | all | 5 x 4 cores | 147 s | 221 MB | 98,181 | 52 s, 86 s |

These local runs came after groups were shared across a whole LAN (5fe7315):

| Change | p99 | Relay bytes | Circuit ends | Joins |
|---|---|---|---|---|
| 250 ms, weight 1, 1/4 | 103 s | 134 MB | 60,466 | 12 s, 23 s |
| 450 ms, weight 3, 1/4 (5081789) | 99 s | 134 MB | 61,486 | 33 s, 38 s |
| 250 ms, weight 6, 1/8, and the rules for a busy node (648492b) | 126 s | 136 MB | 50,189 | 19 s, 25 s |
| The budget grows slowly during a join (eae8b44) | 103 s | 131 MB | 47,841 | 29 s, 42 s |
| A join stays urgent after its first sync (5e26a83) | 103 s | 128 MB | 43,799 | 16 s, 20 s |

The uplinks were partly idle for 45 s of the 126 s run. The next change cannot explain the difference, so either the machine's load or
the shape of the tree, which differs between runs, caused it. No variant met the 10 s target for joins.

## 8,000 devices

`valley-rejoin.toml` on 100 hosts; floor 255 s. Here the relay's single engine thread is the bottleneck, not its uplink.

| Version | p99 | What the run showed |
|---|---|---|
| Before LAN-wide sharing | 318 s | Planning looked up a link for every port. Fixed in 5081789. |
| a5bbab1 | 204 s | Little moved for 60 s. Backhaul input had strict priority, and one relay evicted 13,000 pending handshakes. Then 36% of its 143,000 repairs carried no data. |
| eae8b44 | Not valid: two hosts were lost, and 6,491 devices never finished. 99% of the entries had arrived at 220 s. | The rules for a busy node cut circuit ends from 803,000 to 428,000, and the peak rate rose from 108,000 to 165,000 entries a second. Opening 3,600 sessions still took the first 65 s, and the backhaul then carried only about 20 kB/s for a minute. |

The likely cause of the idle backhaul was the shared input limit: each small read counted as 2 KiB, so the phones filled it and backhaul
reads waited behind all of them. e6d5e42 exempts backhaul and counts real sizes. None of the runs above includes it.

## A budget that collapsed

Without LAN links, on 300 devices, the budgets that the relays logged ranged from 0.26 MB, the minimum, to 1.8 MB within 20 s. Every running repair
reports the same queue, so one burst or join was counted hundreds of times. Since 3d86319 a reduction waits until the previous one has taken
effect, and a third of the delays must meet the target instead of half.

| `valley-rejoin-1k` cut to 300 devices, seed 7, local | p99 | Joins |
|---|--:|--:|
| Before | 87.1 s | 5.7 s, 10.0 s |
| After, with other commits between | 86.4 s | 4.1 s, 8.2 s |

Up to a third of the repairs that cross the backhaul into a relay with a 1,875 kbit/s uplink reach the 12 s stall timeout, because such a relay never
has the 256 circuits that make it busy. They stay open and finish, and duplicates were 0.6% of the records. A longer timeout for every loaded
node was not built, since a stalling member could then cause it.
