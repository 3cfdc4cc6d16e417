# From 1,000 to 180,000 devices

All runs are single runs on virtual machines joined by tunnels, behind the lab's shaper unless they say "real loss".
Join times are the p99 to the first message and to all announcements.

## Against the baseline

`d8113c5` and `f8db540` alternately on an otherwise idle 32-core machine: valley-rejoin-1k cut to 300
devices, 3 valleys and 1,875 kbit/s, with the untuned seed 7 and a floor of 247 s.

| | Baseline | `f8db540` |
|---|---|---|
| Catch-up p99 | 125.8, 113.9, 111.1 s | 91.0, 89.6, 90.1 s |
| Relay bytes | 54.0, 50.6, 50.3 MB | 40.4, 40.1, 40.9 MB |
| Join, first message p99 | 11.2, 12.4, 7.7 s | 13.6, 17.8, 13.2 s |

Catch-up gained 21% and joins got slower. The baseline already shared among adjacent devices.
One run of `e87d2d9` on a busy machine gave 87.7 s.

`d8113c5` and `b63211a` alternately on a 32-core machine that ran nothing else: the whole valley-rejoin-1k with
seed 7 and a floor of 258 s. Other tenants of its host took processor time from the last three runs.

| | Baseline | `b63211a` |
|---|---|---|
| Catch-up p99 | 204, 145, 190 s | 94, 143, 110 s |
| Relay bytes | 249, 194, 218 MB | 129, 134, 132 MB |
| Join, all announcements p99 | 125, 87, 98 s | 16, 26, 21 s |
| Core-seconds spent waiting for the host | 51, 17, 1,830 | 38, 2,983, 1,228 |

## 1,000 devices on 10 machines

The first rehearsal delivered almost nothing in 30 s and was stopped. The lab's own check stalled the
relays ([lan-sharing.md](lan-sharing.md)).

## 8,000 devices on 100 machines

| Build | p99 | Relay bytes | Relay RSS | What was seen |
|---|--:|--:|--:|---|
| Shortly before the baseline | 318 s | 1,656 MB | 834 MB | Backhaul ran at 100 kB/s of 1 MB/s for two minutes. |
| `a5bbab1` | 204 s | 1,169 MB | 731 MB | Handshakes starved for the first minute. |
| `eae8b44` | Invalid | 1,087 MB | 604 MB | Backhaul idle from 40 to 100 s. |

None of these showed at 1,000 devices, because there the relay's engine has time to spare. Each fix
moved the starvation elsewhere:

1. Backhaul input waited in one queue with 3,600 phones, and the late acknowledgements probably
   collapsed the sender's window. `ecb062c` handled backhaul first and gave it a larger minimum window. The
   second run also had LAN claims across non-members, so the two gains are not separated.
2. Strict priority then starved handshakes while the relay imported its own backlog: 13,000 were
   evicted. `648492b` gave phones a third of each step.
3. Their small reads then filled the shared input budget, at 2 KiB each, and backhaul reads queued
   behind them. `e6d5e42` exempts backhaul. This diagnosis comes from the code and the run's series.

The third run lost two machines with their devices' unsent backlog. It reported 6,491 unfinished
devices and 13,293 violations. The sampled ones name entries that appear to be from those machines;
not all were examined. Its bulk transfer ended at about 220 s.

The root cause was that one thread opens 3,600 sessions, imports the relay's backlog and splices about
140,000 circuits, and the profile is flat. The bytes would fit in 94 s. Reaching 130 s needs less work
per session or an engine that uses several cores; reordering its input was not enough.

## 180,000 devices on 222 machines

At `648492b`, with 200 machines of 900 devices and 22 of two relays, for about 260 core-hours. Four-core
machines replaced one-core ones because every machine signs the population once, about 100 core-seconds.
No promise was broken in 902 million checked entries, and a relay's memory and a returning device's
bytes stayed within 10% of the 8,000-device run.

- Catch-up took 337 s. The lab places neighbouring devices together, so nine machines held all the
  returning ones, at load averages of up to 65. Spreading villages over all machines would separate the
  lab's limit from the product's.
- Live delivery across valleys had a p50 of 0.43 s, a p99 of 42 s and a maximum of 319 s. The report
  counts a delivery as live when any path was up, even if the tree led through the partition, a paused
  relay or the rejoining valley. How much of the tail those explain was not determined.
- Devices closed 311 links for a protocol error or a limit. Their logs were not kept, so the reason is unknown.

## 8,000 devices after release 0.1.0

The floor is 255 s. No run left a device unfinished or broke a promise. Since `4542a4c` a relay runs in
its own process, which removed about 100 MiB of the lab's data from its RSS; that is no gain of the product.

| Build | Links | p99 | Joins | Relay RSS | What was seen |
|---|---|--:|--:|--:|---|
| `4d5fa1b` | Shaper | 127 s | 22 s, 27 s | 594 MiB | The first run with backhaul exempt from the input budget |
| `b030697` | Real loss of 2% | 163 s | 17 s, 22 s | | Idle uplinks for 30 s ([relay-threads.md](relay-threads.md)) |
| About `87c32df` | Real loss of 2% | 126 s | 7.2 s, 11.0 s | 335 MiB | Forwarding beside storage; repairs over every backhaul link |
| `536029a` | Shaper | 101 s | 3.8 s, 7.6 s | 373 MiB | With the uplink scheduler ([link.md](link.md)) and the response cache |
| `1ab78bd` | Shaper | 99 s | 2.9 s, 5.6 s | 382 MiB | Backhaul reads stopped at 2 MiB of waiting session messages. `38349d2` allows 16 MiB. |
| `6f3490e` | Shaper, 2% loss | 103 s | 2.9 s, 5.5 s | 347 MiB | |
| `6f3490e` | Real loss of 2% | 103 s | 3.1 s, 5.6 s | 347 MiB | |
| `6f3490e` | Shaper, 100 machines | 104 s | 3.1 s, 6.5 s | 353 MiB | |

At `1ab78bd` the uplinks carried 1,006 MB, which takes 81 s at capacity. The storing thread limited the first
25 s, and the joins lowered the repair budget from 60 to 80 s.

Thin LTO gained about 5% in local runs, within their noise, and mimalloc showed no clear gain. Neither was adopted.

## Rehearsals of the cooperative

`cooperative.toml` cut to a few valleys, with a floor of about 250 s:

| Build | Devices | p99 | What was seen |
|---|--:|--:|---|
| `d54f4c2` | 19,500 | 117 s | Live p99 outside the faults was 5.0 s, because the whole network connected at time 0. `7fe8a8c` connects the other valleys 40 s earlier. |
| `04ef3ca` | 16,200 | 125 s | Repairs stalled from 35 to 60 s, and an invitation took up to 58 s. One host's record was not collected. |
| `38349d2` | 16,200 | 103 s | With the larger backhaul input limit, and `4bac6d6` for two races in a busy relay's handshakes. Live p99 outside the faults was 2.45 s; 96% of the slow deliveries came from authors that were still catching up. One violation, which we attribute to the lab's read-back ([lab.md](lab.md)). |

## Real faults

`valley-rejoin.toml` on 25 machines with real delay and 2% loss at an MTU of 1,500. The valley is cut off
for 30 s, a device host and a relay host are paused for 30 s, one of the valley's relays loses power, and the other is
replaced by an empty one.

| Build | p99 | Maximum | Refill of the empty relay | Its RSS | Late deliveries |
|---|--:|--:|--:|--:|--:|
| `b030697` | 243 s | 363 s | 270 s | 390 MiB | 0 |
| `6f3490e` | 218 s | 220 s | 258 s | 679 MiB | 17 |
| `9a8cf7c` | 181 s | 193 s | 163 s | 377 MiB | 0 |
| `6ad6993` | 187 s | 216 s | 152 s | 400 MiB | 0 |

The 60 s of promise P4 count from the end of the rejoin. In the second run the rejoin ended before the refill did,
which showed that public entries waited behind the refill, for up to 266 s. [refill.md](refill.md) has the causes and fixes.
The slowest join took 12 s, 9 s and 43 s in the last three runs. Joins begin 18 s before the power loss; the 43 s were not traced.

## 180,000 devices on 223 machines

At `9a8cf7c`, for about 300 core-hours, with the returning devices spread over all 200 device hosts. No host was saturated for more than
2 s. Catch-up p99 fell from 337 to 97 s, and no promise was broken. No device warned of a protocol error or a limit.

- Live p99 across valleys was 1.22 s outside the faults and 4.9 s with them. Of 3,368 deliveries above 2 s outside the faults, 2,528
  came from the rejoining valley. The slowest, 90 s, went to devices of that valley that had not been offline.
- Live p99 was 12 s for entries written in the partition's first 10 s, and 10 s during the pause of a relay.
- Relays outside the rejoin used 39 to 74 CPU-seconds in 352 s, so the tree's root is no limit at this size.
