# Credit

## Problem

In a mass return the relay's uplink was shared equally among links, so everybody finished together: the median at 85% of the 90% mark, short
backlogs with the long ones, and live entries after up to 49 s ([time-breakdown.md](time-breakdown.md)). Each fetch took as long as one round of all links,
so the wait for a LAN's holder had four formulas, and a congestion mode added 20 s to the router's timeouts.

## Choice

An overloaded relay *meters* its devices, and a backlog waits on the phone until the relay grants it ([protocol](../docs/protocol/credit.md)).

## Measurements

Single runs of `valley-300-real` with `population.mirror_share=0` (bound 43.1 s), on 32 cores that compilers saturated for part or all of each run. Bytes are more
reliable than seconds. *Copies* are the backlog bytes from relays over the bound's, for the two villages; a household has 1.08.

| Version | p50 | p99 | Live p99 | Slowest join | From relays | Copies |
|---|--:|--:|--:|--:|--:|--:|
| 6a41506c, no credit | 47.7 s | 59.7 s | 25.8 s | 17.1 s | 28.4 MB | |
| 533bf752, credit alone | 42.9 s | 59.8 s | 16.7 s | 10.4 s | 28.4 MB | |
| Watches, one timeout, a fixed claim window of 32 KiB; two runs | 48.2, 49.0 s | 70.9, 70.2 s | 23.9, 24.3 s | 9.7, 5.6 s | 33.2, 33.0 MB | 1.57 |
| As the next row, without watches and without putting unsettled LANs last | 39.9 s | 60.8 s | 11.9 s | 5.9 s | 28.2 MB | |
| Watches with a window that starts at 8 KiB, a steered budget, unsettled LANs last, and circuits on credit | 34.2 s | 59.9 s | 11.2 s | 7.3 s | 28.4 MB | 1.28 |
| 6efb14d9, with fills and all changes below | 35.1 s | 61.2 s | 7.1 s | 8.6 s | 28.7 MB | |

Credit alone, in three alternating runs of `valley-mirror-800` without mirrors on a quiet machine (seed 911, bound 38.0 s):

| | p50 | p99 | Live p99 | From relays |
|---|--:|--:|--:|--:|
| 75ff2139 | 47.1, 46.9, 45.8 s | 54.0, 53.5, 52.3 s | 26.3, 22.9, 20.8 s | 67.7, 67.2, 65.5 MB |
| 533bf752 | 41.4, 40.8, 41.5 s | 52.2, 52.6, 53.3 s | 10.8, 10.8, 10.0 s | 65.8, 66.2, 66.6 MB |

Single runs of `valley-storm-400` (bounds 30.6 and 9.2 s) on the saturated machine. None had a violation. Three quiet runs of 6a41506c with another seed had a p99 of 77 to 87 s for long
backlogs, 61 to 63 s for short ones and 48 to 49 s for live entries, and 2 to 8 violations.

| Version | Long, p50 / p99 | Short, p50 / p99 | Live p99 | Slowest join | From relays |
|---|--:|--:|--:|--:|--:|
| 533bf752, credit alone | 60.7 / 69.2 s | 42.3 / 56.3 s | 27.4 s | 21.4 s | 35.9 MB |
| Watches and one timeout, with fills in place of deltas | 61.2 / 77.1 s | 22.6 / 51.9 s | 24.3 s | 19.9 s | 38.3 MB |
| With whole demands, no credit in a failover, and without the longer timeouts | 54.3 / 70.5 s | 9.3 / 46.7 s | 23.9 s | 16.2 s | 36.7 MB |
| The same with small claims first | 53.7 / 69.9 s | 11.1 / 39.0 s | 22.9 s | 24.8 s | 35.3 MB |

With mirrors and fills, `valley-300-real` had a p50 of 35.0 s, a p99 of 62.7 s and a live p99 of 13.7 s. `short-outage` with 8 relays had a p99 of 3.1 s at a bound of 1.9 s, before fills.

The uplinks are 95 to 99% busy in every rejoin, so credit changes the order and not the p99.

## Options

**Who needs credit.** A first grant with every link would cost an idle relay's reconnections bytes, and a connected phone a round trip for each later gap.
With `Metered`, an idle relay sends nothing.

**Balances at the relay,** with unused credit returned, were not built. The relay cannot attribute a session's responses to grants without coupling the two protocols, and
a window of outstanding credit limits the rate whenever phones answer slowly. The relay instead counts a grant for a fixed time, and sees the rest in its load.

**A fixed budget** of three uplink windows (533bf752) has two faults. At 1.9 Mbit/s, claims timed out throughout the run: after the first 15 s, 5,176 timeouts and 740 grants of a later generation, against
61 and 66 in the next version, which also has other changes. And by calculation it never fills a window that is too small for 50 Mbit/s, which then never grows. In a fluid model of a 50 Mbit/s uplink, the
idle share of the last 50 s was:

| A grant counts for | Gain per second | Requests after 0.5 s | After 0.7 s, 60% used | After 1 s | After 1.5 s, 80% used |
|---|--:|--:|--:|--:|--:|
| 0.5 s | 1.5 | 0 | 5% | 10% | 16% |
| 0.5 s | 0.75 | 0 | 0 | 11% | 23% |
| 1 s, chosen | 1 | 0 | 0 | 0 | 12% |
| 1 s | 2 | 0 | 0 | 9% | 16% |

`the_uplink_stays_full_with_a_short_queue` holds that model.

**Order.** The design ranked by remaining bytes, halved for each 10 s of waiting, and sent a link that took twice its demand to the back. That was not built. A phone needs about six grants,
and most demands lie within a factor of four, so such ageing would be round-robin after 20 s. Honest demands also grow while offers arrive. Ranking by granted plus remaining bytes needs no rule against
liars, and every 16th grant goes to the oldest request.

**A subtree's demand** is not summed. A forwarding phone passes on the head of its own queue, with the relay's code.

**Watches.** A village phone lacks as much as a household's, but costs a fraction. A claim without credit leaves a trail on the LAN, and gets the reply of whoever
later holds it. Demands shrink as the village fetches, so the order finishes villages first.

**One claim timeout.** A claim that times out returns to the queue. It then needs credit and room in the window, so a slow relay or link postpones the second fetch without a longer
timeout, and the late reply is still accepted: 3,649 of 3,656 timeouts ended that way.

**A fixed claim window** failed. Metering begins only once requests have queued, and by then the phones had claimed 20 s of the uplink: 6,778 grants in the first 5 s, half of the
run's, while the villages were still many small trees. A window that starts at 8 KiB and grows by each finished fetch left 2,880. It must also return to 8 KiB after a slow fetch:
otherwise a slow link fetched all its groups at once, and the open chat was late.

**Second copies.** With the above, a trace of `valley-300-real` with mirrors had 0.6 MB of claims granted twice in one LAN, nearly all in the first 4 s, and about 1.3 MB in later generations, of 29 MB.
Villages then get 1.27 copies and households 1.12. Claiming small topics first, so that the parts of a village would fetch different ones, could thus save 2% at most. It was not kept, because
pulls follow the newest activity. One run of the storm suggests a gain of 4% there.

**Parts.** A group is fetched in parts, the newest entry first. A phone's demand was the sum of its next parts, so every backlog looked short, and a short one waited for the newest entries
of all long ones. The demand now includes the later parts, and a whole backlog of up to 96 KiB ranks with the newest entries.

**Failover.** A phone that lost its relay was unmetered, and its queued claims were granted and released in a cascade: 3,481 grants in the 5 s of a crash, against 1,207 before it. It now has no credit until its next parent.

**The congestion mode** had a frame, a state and longer values of three timeouts. Metering replaced the first two; it also begins when 64 links wait 1.5 s for the processor. The longer timeouts are gone.
With `valley-mirror-800` cut to 400 devices and `relay.slowdown=15`, p99 was 35.8 s with them and 36.8 s without, the bytes 42.2 and 40.8 MB, and repairs for a differing digest 3 and 75.
That was not measured at 8,000 devices. A relay that meters still postpones a few optional steps ([repair.md](../docs/protocol/repair.md#silence-and-congestion)).

**Credit for uploads** was not kept. A meter of the inbound queue, from the rate of arrivals and the delay of the answers to probes, passed its unit test, but had nothing to pace. The inbound direction was
12 to 20% busy in the rejoins. In the storm it was full for about 12 s after each failover, with declarations and with fills, which the relay requests itself, as it does the blocks of files.
The backlog that phones send unasked had a p99 of 1 to 6 s.
