# Short backlogs in the storm

## Problem

With [credit](credit.md) and [fills](labelled-chunks.md), the plain rejoin improved and `valley-storm-800` did not. On a quiet machine with seed 921, short backlogs took 67 s at a bound of 10 s,
live entries had a p99 of 50 s, and 85 deliveries were late.

A short backlog there is not a twelfth of a long one but half: 123 kB against 253 kB, because it includes the six hours that the other returning devices have written.
The short ones return from 20 to 30 s, and one of the two relays is down from 30 to 50 s.

## Measurements

Single runs of `valley-storm-800` with seed 921, at load averages of 130 to 290 on 32 cores. The first two rows differ in nothing but that load, so trust counts and bytes.

| Build | Long p99 | Short p50; p99 | Live p99 | Late deliveries | Circuits from relays |
|---|--:|--:|--:|--:|--:|
| Before, with unlimited memory | 93 s | 49 s; 70 s | 44 s | 27 | 5.5 MB |
| The same | 85 s | 37 s; 54 s | 12 s | 0 | |
| Before | 86 s | 58 s; 73 s | 28 s | 93 | 4.1 MB |
| One size limit of 1/128 of the memory | 92 s | 58 s; 70 s | 43 s | 88 | |
| Two size limits, and staggered repairs | 80 s | 35 s; 50 s | 7.4 s | 0 | 1.0 MB |
| The same | 82 s | 37 s; 53 s | 33 s | 0 | |

The two changes were not measured separately. A third run, at a load average of 450 and under a profiler, took 135 s for long backlogs and 118 s for short ones, with 172 violations.

## Long backlogs pinned the memory for fills

A relay requested fills while it held under half of its limit. The long fills reached that at 20 s. Credit finishes devices, not channels, so no channel was released until the last long backlogs had their turn:
the relay requested the short backlogs' fills at 80 to 100 s. Their public topics had been complete for 40 s. The small fills after a failover waited in the same queue, and so did the live entries behind them.

| Option | Outcome |
|---|---|
| Admit fills in the order of the links' demands | Not built. An order frees no memory, and a link's demand is only known from its fills. |
| Let a device name its outage | Not built. It needs a clock, and says little about the size, as the 123 kB show. |
| Raise the half | Not built. Only the mean size is reserved, and a restarted relay already overshot its half by 0.9 of 2.4 MB. |
| A request with one size limit | No gain. While the first mean of 256 KiB reserved the memory, all fills took this path. The quiet groups' long fills fit and took the memory, and the busy groups came last. |
| **Two limits, used only once a quarter of the memory is held** | Chosen. A limited fill reserves its limit, so it cannot overshoot. |

A long fill that fits a limit still takes the memory of short ones. With the default of 384 MiB none of this applies to `valley-rejoin`, whose relays hold 64 MB.

## A change of the roster opened a circuit to every member

Of 1,300 repairs for "its channel has no fills" at one relay, 1,122 were in one control channel, after an invitation to a group of 300. Each move of its head repaired every port at once, without credit.
The relay granted nothing from 42 to 51 s. Most circuits were needless: an addition also travels as an update of the group, and LAN sessions compare the control digest.

A congested relay now lets each such port wait 3 to 18 s. Its peak of circuits fell from 400 to 960 to 78. A new epoch is exempt, because no update carries it.

## Live entries that waited for the whole group

At full size, the live p99 during a catch-up is 59 to 69 s, and the p90 5 to 14 s. These cases were found by reading, and reproduced only in the router's tests.

| Case | Change |
|---|---|
| The entry passes the relay between a device's dial and the admission of its declarations. Two seconds of a 50 s catch-up are 4% of its live entries. | A congested relay replays them. Taking them from the log failed: while no port has acknowledged its backlog, the parent sends a live entry as a preview and again as backlog. |
| The gap is requested while its chunk is still on the backhaul link, which takes up to 45 s at full size. A device asks once. | The relay keeps the labels, and answers when the backlog is complete. |
| The first case for a public topic | Open. The session advertises the entry as backlog. |
| The author's relay has just failed | Open. The author publishes the entry again as backlog, which gets no preview. |

## The relay's processor

In a profile of one relay with 150 devices, a sixth of the engine's step was `get_used_bytes`: two pragmas per step, also without a write. The store now keeps the result until its next write.
It fell from 7.2% to 0.4% of the process. Steps are longer at full size, so the share is smaller there. No other function had a tenth of the step.

That cut-down scenario says nothing about the order of grants. The relay's first uplink window is 4 s of its 660 kbit/s, so metering began 11 s late, and the surviving relay granted nothing from 24 to 54 s.

## What remains

The [full-size storm](time-breakdown.md) before these changes held 71 MB, so memory was not its limit. These were:

- **The engine's thread** is over 90% busy from 12 to 66 s, and the surviving relay's uplink 20 to 70% busy from 18 to 63 s. It was not profiled at that size.
- **Its inbound link** is full from 33 to 45 s. It receives 58 MB of session frames, against the other relay's 7 MB. Follows are still declared by 32-byte ids.
- **One backhaul link** is full from 12 to 54 s. By reading, channels take turns on it in the order of their requests, so a short backlog's fill waits behind the long ones. A relay that asks its parent for a newer base could get a class ahead of them.
- **Service ports whose digest differs** at the head's version are not staggered. There were 1,997 such repairs in all channels.
- **A restarted relay** serves whoever returns first, and meters only after some seconds.
- **Each phone that its LAN has served** sends a `Fetch` of 0 bytes with its labels: about three per real fetch.
- **Not measured:** the replay, the late answers to gaps and the cached page count in `valley-storm-800`, and `relay-loss` against 0.4.0.
