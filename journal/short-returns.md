# Short returns

## Problem

Credit, fills and parts made small catch-ups slower than in release 0.4.0 (e8a4fc6), with equal or fewer bytes and idle uplinks. Three alternating runs on an idle machine,
with `topology.relay_valleys=4` and `run.lead_time_s=10`:

| p99 | 0.4.0 | Before this page | Bound |
|---|--:|--:|--:|
| `morning-return` | 5.8, 6.1, 6.3 s | 7.2, 9.4, 11.1 s | About 2 s |
| `thin-links` | 14.3, 14.6, 13.5 s | 18.9, 19.4, 19.3 s | 9.7 s |
| `short-outage` | 3.7, 3.7, 3.6 s | 4.4, 4.5, 8.4 s | 1.9 s |

Those runs were not repeated after the changes below, because the machine was saturated.

## The claim window

In a trace of `morning-return` cut to 150 devices, no relay metered and no backlog had parts. Offers waited in the phones' claim queues, behind about 170 public topics each.
Credit had changed the window for idle relays too: its limit on a LAN fell from 64 to 32 KiB, and one slow fetch returned it to 8 KiB, where 0.4.0 subtracted half of that fetch.

`short_returns_take_few_round_trips` has 40 groups and 100 followed authors with about 300 kB of backlog. *Access* is 1 Mbit/s and 100 ms, *thin* is 500 kbit/s and 250 ms, and *lossy* is thin with 3% loss.
The table has the seconds until the last phone has every entry. These runs replay exactly, but any change moves the losses, so the lossy columns scatter.

| Each change alone | Three phones, three relay links: access / thin / lossy | Three phones, one relay link | One phone |
|---|--:|--:|--:|
| 0.4.0 | 1.5 / 3.3 / 4.2 | 2.7 / 8.1 / 10.0 | 3.0 / 6.8 / 9.2 |
| Before | 1.6 / 3.4 / 4.0 | 3.6 / 10.1 / 15.2 | 3.1 / 7.5 / 6.8 |
| A limit of 64 KiB without metering | 1.5 / 3.5 / 4.1 | 2.9 / 9.9 / 10.6 | 3.1 / 7.5 / 13.1 |
| A slow fetch subtracts half of its size | 1.6 / 3.4 / 4.0 | 3.6 / 10.1 / 13.2 | 3.1 / 7.5 / 6.9 |
| A first window of 32 KiB | 1.7 / 3.6 / 4.3 | 3.2 / 8.9 / 11.4 | 3.0 / 7.0 / 7.2 |
| A fixed window of 256 KiB | 1.9 / 6.1 / 5.6 | 2.7 / 7.8 / 8.0 | 3.0 / 7.0 / 6.0 |
| No "smallest first" without metering | 1.5 / 3.4 / 4.4 | 3.6 / 10.1 / 14.1 | 3.1 / 7.5 / 10.4 |
| Together: 64 KiB, and subtracting half | 1.5 / 3.5 / 4.1 | 2.9 / 9.2 / 9.4 | 3.1 / 7.5 / 9.8 |
| Those, and a fast fetch adds twice its size (kept; on a later commit) | 1.6 / 3.4 / 4.4 | 2.8 / 8.6 / 10.8 | 3.1 / 7.2 / 8.8 |

A larger first window is what [failed](credit.md#options) in a mass return, and a large one lets one phone of a household claim everything. A metered window is unchanged.
A fill's summary costs a round trip that a delta did not need, which probably explains the remaining 0.1 to 0.5 s.

## Public repairs behind busy fills

The window was a wrong guess for `thin-links`. It was cut to 150 devices and two valleys, with uplinks of 2 Mbit/s and a backhaul of 500 kbit/s (bound 9.3 s). Where it was recorded, devices waited at most 5% of their time for the saturated host, except in the last row.

| Single runs | p50 | p99 of groups | p99 of public topics | From relays |
|---|--:|--:|--:|--:|
| 0.4.0 | 5.8, 5.5 s | 11.8, 11.8 s | 10.6, 10.5 s | 2.5, 2.5 MB |
| Before | 6.1, 6.1 s | 11.8, 11.1 s | 16.0, 15.9 s | 3.1, 3.1 MB |
| A window of 64 KiB that subtracts half | 6.4 s | 11.9 s | 16.2 s | 3.5 MB |
| The kept window and the change below (kept), in a debug build that waited 13% for the host | 7.0 s | 12.8 s | 13.0 s | 2.8 MB |

The relays repaired ports whose digest differed from 6 to 12 s after the return in 0.4.0, and from 14 to 19 s since. While 16 fills are open, a port that differs gets 8 s instead of 1.5 s,
because its updates may be queued behind them. A public channel has no such updates, and the phones without a relay link depend on those repairs. It now gets the longer time only at a relay that meters.
In `fills_that_keep_a_relay_busy_do_not_delay_a_public_repair`, that change alone shortens the repair from 9 s to 2 s, as without busy fills.

## Not changed

- In `short-outage` cut to 200 devices on one relay, that relay metered for 3.6 s, while its uplink was 5% busy during the rejoin. A link that waits counts as 12 KiB whatever it has to send,
  and no probe had been answered yet, so a rule that consults the probes would not have prevented it. The host was saturated, which may be the cause. A run without metering
  sent 3.9 MB instead of 2.4 MB, and its times were not comparable. A later start of metering needs runs of the storms on an idle machine.
- If an author is the only online member of a group, a returning phone gets circuits for about two thirds of such groups in the middle of its fetches, probably for the author's receipts. In the simulated
  thin return through one link, the relay sent 518 kB for a backlog of about 300 kB, and 450 kB in 0.4.0.
