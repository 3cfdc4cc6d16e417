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
| The same with a window that starts at 8 KiB, a steered budget, unsettled LANs last, and circuits on credit | 34.2 s | 59.9 s | 11.2 s | 7.3 s | 28.4 MB | 1.28 |

`valley-storm-400` at 533bf752: p99 69.2 s for long backlogs and 56.3 s for short ones, live p99 27.4 s, no violation. Three runs of 6a41506c with another seed, on a quiet machine,
had 77 to 87 s, 61 to 63 s, 48 to 49 s and 2 to 8 violations.

The uplinks are 98 to 99% busy in every rejoin, so credit changes the order and not the p99.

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
