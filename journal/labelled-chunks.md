# Labelled chunks and fills by summary, in place of deltas

## Problem

A [delta](deltas.md) needed a source that remembered the requester's digest. In a storm 61 to 91% of the requests were refused, and each refusal
became circuits. A delta could not resume, and a relay that was short of memory repaired its ports instead, which cost more.
At full size, [relays started 32,894 repairs](time-breakdown.md), and a third of their outbound bytes were neither deltas nor pulls.

## How a source learns what a base lacks

| Option | Outcome |
|---|---|
| Remembered digests (0.4.0) | Only a subscriber that was in exactly that state can answer. |
| The outage's duration, and a table from time to arrival position | Designed, not built. A holder that has just caught up stored 6 hours in one second, and can answer 30 minutes only with all 6. The lab's preloaded holders are such holders, so the lab would have had to change. It also needs clocks, and knowledge of who was online throughout. |
| The base's weight, masked, and a walk back through the arrival order | Not built. It has the same fault, and shows a relay how many entries a group has. |
| A sealed summary of the base's heads | Chosen. Any holder answers exactly, without clocks or checkpoints, with the version vector that sessions already use. |

The costs: one more round trip before a fill, a summary for each base on the relay's links, and no sharing between bases that are merely close.
A vector fails if the source lacks one of its logs; in `valley-storm-400` under a tenth of the requests ended that way and were repeated.

The table from digests to versions stayed, against the first design. With it, a device that its LAN has served costs one message and no fill.

Labels have 4 bytes, not 6. A chunk is skipped only if all of its labels match, a port names at most 32,768, and a false match costs one further fill.

## Measurements

`valley-storm-400`, seed 2, one run each on a machine with a load average of 80 to 240 on 32 cores, so bytes and counts say more than seconds.
Every row includes [credit](../docs/protocol/credit.md). Repairs are those of channels with fills, at relays.

| Build | Long p99 | Short p50; p99 | Sent by the two relays | Circuits in that | Repairs | Late deliveries |
|---|--:|--:|--:|--:|--:|--:|
| First version, debug build | 100 s | 36 s; 61 s | 49.1 MB | 10.0 MB | 1,069 | 3 |
| The same, on a less busy machine | 78 s | 32 s; 53 s | 39.6 MB | 3.4 MB | 510 | 0 |
| With longer timeouts on a busy inbound link, and a fill before any circuit; release build | 75 s | 29 s; 57 s | 39.0 MB | 1.0 MB | 53 | 1 |

On a quiet machine and with seed 901, 6a41506c took 77 to 87 s for long backlogs and 61 to 63 s for short ones, with 2 to 8 late deliveries.

One run each of 379ed32a and 182c9614 on a quiet machine, which also differ in their claims:

| Scenario | Before | After |
|---|---|---|
| `valley-mirror-800` without mirrors: p50, p99, live p99 | 41.3, 53.3, 9.4 s | 32.7, 53.6, 3.0 s |
| The same with mirrors; bytes from relays | 52.2, 67.5, 24.8 s; 78.8 MB | 52.7, 67.9, 7.6 s; 84.7 MB |
| `valley-storm-800`: long p99, short p99; late deliveries | 83.7, 66.6 s; 35 | 85.5, 67.5 s; 85 |

That storm gained nothing, and was not traced. It limits a relay to 2,400 KiB, so short backlogs may wait in the queue for memory behind long ones.

## What failed

| Fault | Found by | Change |
|---|---|---|
| After a relay's restart, hundreds of phones uploaded fills at once. Each then seemed stalled, and 858 ports were repaired. | `valley-storm-400` | While 16 fills share the inbound link, a source has 16 s, and the only source no limit. The only port with a base is waited for. |
| The same at a holder that uploads many large fills in turns | `valley-150-long-outage` | The same |
| A relay asked an unpinned parent that drops everything, and waited 60 s. | `a_stranger_with_the_lowest_root_id_gets_one_child` | Only a pinned parent is asked. |
| A relay forgot its parent's request for a summary at the next confirmation. | The failover test, seed 20 | It always answers. |
| One member's overstated summary marked every port with that base as ahead, and the head moved back and forth for ever. | `false_labels_short_fills_and_false_summaries_cost_only_time` | Only the port that sent the summary counts as ahead, it is drawn at random, and two fills without effect lead to a repair. |
| A port that was ahead in a busy channel was never compared with the head. Before, its refused delta had caused a circuit, which carries both directions. | `a_message_from_a_partition_reaches_every_member_of_a_busy_group` | Its difference is published at once. |
| A sole source that could not store an update was refilled from the log, 1,000 times a second. | Simulation seed 53000091 | A refill needs another source, and the next one needs a stored entry. |

## Other choices

- **A short backlog beside a long one.** A relay whose ports are all 6 hours behind holds those 6 hours in its log. A port that is 30 minutes behind would get all of it, or wait until another port has stored it.
  The relay asks its parent for that base instead. That replaced the one port per channel that got its backlog without an offer.
- **A port that is ahead.** Moving the head invalidated every open fill of the channel. Up to 16 KiB now become ordinary updates. Subscribers publishing what they gain from a circuit was not built: a port that is catching up would republish its backlog.
- **Repairs on credit.** Circuits still bypass credit. A port that differs gets a fill first, which is on credit, and circuits fell to 3% of the bytes.
- **Memory.** Fills are admitted by the held bytes plus the mean size for each open one. A relay that waits for memory delays its summary, so its parent does not count that fill as open; otherwise two siblings could wait for each other.
  In `less_memory_at_a_relay_adds_no_bytes`, an eighth of the backlog's size as memory adds under 10% to the bytes, and no circuit.
- **Fills at the first fetch** instead of before the offer were not built. Credit orders devices by the offered sizes, which only a fill tells.
- **A replay of recent live chunks** to a link that comes late was not built. Its fill includes them, and `FetchGap` finds them there.

## What remains

- Short backlogs are far from their bound of 9 s. Their fills are complete within a second; they then wait for credit and for the failed relay.
- `backlog.rs` stays. Without it, a [large write during removals](bugs/large_write_during_concurrent_removals.md) takes 38.0 s on average instead of 32.8 s, and 22 of 100 seeds take 45 s or more instead of 7. The test allows 8.
  A later build had 10 such seeds, and 3 once no fill or publication started while such a backlog is retained.
- [Members that stall](bugs/stalling_members_delay_repair.md) still delayed a repair.
