# A short backlog, a live entry or a join waits behind the long backlogs of a mass return

**Status:** open; five attempts failed.

**Found by:** independent checks of delivery at scale at fc745e9, by a model that wrote none of the code. They reported live entries after 81 s, short backlogs
after 87 to 107 s, joins of 21 to 35 s, and one entry that arrived 60.4 s after a partition.

**Symptom:** in `scenarios/valley-storm-400.toml`, 125 devices with a bound of 9 s finish with the 250 that have a bound of 31 s. Nothing is lost. The scenario
check hid this, because any rejoin postponed the deadline of every node. It now does so only for a device with a long backlog of its own.

**Cause:** two, both seen in traces of single devices at 5727263.

- A link's first turn at a congested relay waits for one round of all links, in a class that has 3 of about 40 shares. A granted backlog of 510 bytes took 47 s. The claim window
  makes a device need about four such rounds.
- When a relay fails, its devices report bases that no source at the sibling has had. 3,904 of 6,700 repairs had that cause, and about 18,000 delta requests were refused.
  Deltas and circuits then fill the upstream direction, 29 to 50 MB in all, where the relay schedules nothing. Whatever slows the long backlogs makes more of their repairs start again.

**Attempts:** one run each, with seed 2, on a host that compilers saturated for half of the run or more; the lab had a higher priority. The two unchanged runs show the spread.

| Change | Long, p99 | Short, p99 | Slowest join | Circuits, upstream |
|---|--:|--:|--:|--:|
| None | 88 s | 74 s | 31 s | 4.8 MB |
| None, with tracing | 94 s | 81 s | 24 s | 6.6 MB |
| First turns weigh 16 and 12, further ones 16 | 120 s | 97 s | 42 s | 18.2 MB |
| First turns weigh 8; timeouts 60 s longer under congestion; no merged deltas | 90 s | 73 s | 36 s | 6.1 MB |
| The same with weights of 16, 16 and 8, turns of 4 KiB, and no offer up to 1 KiB | 123 s | 108 s | 17 s | 15.9 MB |
| A class of weight 48 for links that were offered less than 100 kB, on d3eb3b1 | 121 s | 96 s | 48 s | 23.8 MB |
| Locks for updates and no receipts beside a backlog, which [another bug](large_write_during_concurrent_removals.md) needed, on 7a91121 | 89 s | 78 s | 30 s | 4.8 MB |
| With those, a device that lacks under 100 kB has no claim window, and fetches up to 2 KiB without asking its LAN | 103 s | 91 s | 29 s | 9.8 MB |

In the first of those two runs, the short backlogs received 2.1 MB of new entries, 2.1 MB of repeats and 2.6 MB in circuits. For the 20 s with one relay, its downstream
direction was about 70% used, while the devices uploaded 31 MB in all.

None of the attempts was kept. Sharing the downstream direction differently only moves bytes into circuits. Not tried: resuming a delta at the sibling from the chunks that a device
holds, and pacing circuits by the upstream queue.

**Since then:** [credit](../credit.md) serves short backlogs first. `valley-storm-400` had no late delivery in three runs, but its slowest join still takes about 20 s.

**Test:** `tests/reproductions/open/short_backlog_waits_behind_long_ones.py`, which is expected to fail.
