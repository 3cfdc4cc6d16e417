# From 1,000 to 180,000 devices

All runs are single runs on virtual machines joined by tunnels, behind the lab's shaper.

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
   behind them. `e6d5e42` exempts backhaul. This diagnosis comes from the code and the run's series,
   and the fix has not been run at this scale.

The third run lost two machines with their devices' unsent backlog. It reported 6,491 unfinished
devices and 13,293 violations. The sampled ones name entries that appear to be from those machines;
not all were examined. Its bulk transfer ended at about 220 s.

The root cause remains: one thread opens 3,600 sessions, imports the relay's backlog and splices about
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

## Not run

The 8,000-device run with real delay, 2% loss, a partition, paused hosts, a relay's power loss and an
empty replacement relay: machines with an MTU of 1,500 could not be had. `--resume` and
`merge --allow-late-delivery` exist for it. The shaper has therefore not been compared with real loss,
nor TCP with QUIC.
