# First sync and a new phone

Figures are from a shared 32-core AMD EPYC virtual machine. Those in the first table come from the commits' messages.

## Many short logs

Release 0.1.0 fetched 11,929 logs/s of 20,000 one-entry logs on 4 cores; the target is 20,000. Each log has two signatures and
needs five writes: the announcement, the log row, its certificate, the entry and the new head. At 18 µs per signature, verification
alone would allow 110,000 logs/s on 4 cores. The limit is the one thread that writes to SQLite. A relay's backlog has the same limit.

| Change | Gain by itself |
|---|---|
| One verification queue across the batches of a message (`b7c1611`) | Not recorded |
| A relay pulls in the order of its store (`a189b8e`) | 90,000 runs: 2,411 MB written in 15 s, then 518 MB in 3.6 s |
| A relay's WAL holds 32 MiB (`a189b8e`) | A third of the commit time of random writes |
| No joins for a known topic, reused keys, one scan per large export (`cfe97ad`) | A fifth of the sender's CPU |
| AVX-512 for signatures (`f4ac3fd`) | 48 to 29 µs singly, 23 to 18 µs in a batch of 16 |
| A topic's digest waits during a large transfer (`820411d`) | It took 16% of the storing thread with one user |
| FTS5 merges 64 pages per slice (`e707fba`) | Longest slice 100 to 31 ms |
| No indexing between the pages of a scanning search (`e707fba`) | 1.4 to 0.4 s after 100,000 entries |

A profile of the storing thread with 300 users, one run each, in samples at 1,500 Hz:

| | `0479040` | With the changes of `99a5f47` and `74f25d3` |
|---|--:|--:|
| Inserts and updates | 546 | 564 |
| Commits and checkpoints | 249 | 262 |
| Stepping through queries | 208 | 83 |
| The whole thread | 1,692 | 1,526 |

`74f25d3` keeps the leaves of a new topic and the last device's status in memory during an import. It does not help the case with
one user, whose announcements arrive many messages before their entries. `99a5f47` uses `fdatasync` and stops truncating the WAL at
each checkpoint; under `strace`, 55 calls of `fsync` and 12 truncations had taken 0.19 s.

Three alternating runs on an otherwise idle machine; the peer drivers ran only beside `44297e2`:

| | Release 0.1.0 | `44297e2` |
|---|--:|--:|
| Logs/s, 300 users | 12,300 (10,551 to 12,405) | 21,852 (20,328 to 24,923) |
| Logs/s, one user | 12,583 (11,322 to 12,897) | 19,855 (16,974 to 20,721) |
| Entries/s in long logs, 300 users | 150,651 (125,777 to 160,255) | 132,552 (112,322 to 155,708) |
| Entries/s in long logs, one user | 155,834 (152,231 to 160,164) | 169,628 (157,463 to 205,127) |

Two ideas showed no gain in eight alternating runs, though the machine's load moved single runs by 40%, so a small one would not show.
Neither was committed: a pool of 3 threads instead of 4, and a caller that verifies later chunks while it waits for the pool.

The receiver writes 46 MB for 4 MB of content. The next steps would change the schema: a log's certificate repeats its announcement,
and a log row is inserted empty and then grows. Postponing checkpoints was not tried, because it only moves work behind the timer.

## The slowdown since `aebb704`

Seconds for one first sync on a 4-core machine: medians and ranges of seven alternating runs from saved data directories.

| | `aebb704` | `08f673c` | With `0c7bf38` and `8ee0b09` |
|---|--:|--:|--:|
| Long logs, 300 users | 0.86 (0.76 to 0.90) | 0.94 (0.89 to 1.07) | 0.90 (0.83 to 0.95) |
| Long logs, one user | 0.77 (0.70 to 0.78) | 0.85 (0.82 to 0.95) | 0.81 (0.71 to 0.89) |
| Short logs, 300 users | 1.07 (0.99 to 1.09) | 1.14 (1.08 to 1.20) | 1.19 (1.05 to 1.24) |
| Short logs, one user | 1.15 (1.11 to 1.22) | 1.28 (1.13 to 1.37) | 1.24 (1.22 to 1.33) |

Alternating with the runs in [benchmarks.md](../docs/benchmarks.md), `aebb704` had medians of 159,249 and 168,821 entries/s and 23,878 and 23,152 logs/s in three runs.

In a profile of the short logs, the storing thread grew from 1,391 to 1,515 samples. B-tree balancing grew from 64 to 127, and `pwrite` from 111 to 150.
That points to the devices' pages of 2 KiB; no run changed the page size alone. They stay, because 4 KiB would about double the 21 kB written per live entry.
This case has no relay, so it does not measure the claim window. Neither the budget's check nor the announcement of names showed in the profile.

A message holds fewer long runs than a verification chunk, so the storing thread verified them itself, in 23% of its time. `8ee0b09` gives each long run its own chunk.
That saves 4 to 5% of the time, and costs 16 to 17% more CPU time.

A page cache of 8 MiB, a WAL of 16 MiB, both together, and steps of 100 ms were tried on the short logs. In five alternating runs, no median was more than 1 ms below the range of the unchanged build.

## Release 0.5.0 against 0.4.0

On an idle machine the medians of three runs of `bench first-sync` were 4 to 17% below those of 0.4.0. The peak memory had risen from 40 to 83 MiB, and from 48 to 96 MiB with short logs.
Everything below was measured at a load average of 100 to 300, where wall time shows nothing.

### Memory

| Change on a device, long logs | Peak, MiB | Measured by |
|---|--:|---|
| None | 78 to 90 | The benchmark, one run |
| No transparent huge pages | 61 to 65 | The benchmark, two runs; 62 to 69 from saved directories |
| And a purge delay of 100 ms instead of 1 s | 58 to 68 | Saved directories, six runs |
| And instead a minimum purge of 64 KiB, not 2 MiB | 61 to 69 | Four runs |
| And both, with a delay of 20 ms: chosen | 60 to 63 | Four runs, with no more page faults |
| And instead no delay | 49 | One run of an earlier build. Rejected: three times the page faults. |

The rows from the third on set the options by environment. With the chosen ones in the code, four simultaneous runs peaked at 62 to 66 MiB against 67 to 68 with 300 users, and at 59 to 65 against 60 to 63 with one.
One run of the benchmark then gave 62.6 and 65.0 MiB, no gain on the 61 to 65 without them, and with short logs 62 and 66 against 67 to 71. The target of 64 has no margin.
A relay keeps mimalloc's defaults. The Android library does not link mimalloc.

About 20 MiB above 0.4.0 remain. An idle device has 6 MiB more mapped code, and 10 MiB more anonymous memory, of which 6 are huge pages from before the configuration is read.
The rest appears during the sync, and a purge without delay removes it.

### Time

No cause of a slowdown was found.

| Guess | Result |
|---|---|
| More work per entry or log | The profiles have the same shape. Decoding relative entries adds about 1% to the storing thread, and the typed tables, alerts and decompression do not show. |
| A second fsync per commit | The benchmark's receiver syncs its commit record once, and its WAL 79 and 84 times against 87 and 86. |
| More round trips | A proxy that delivers in lockstep counted 30 rounds against 36 for one user's short logs, and 33 against over 40 for long ones. |
| Huge pages | Zeroing them took 1 to 2.5% of the storing thread's samples, and 3% of the sender's. |

A copied data directory counts as restored. It writes a loss message to each followed user, and those showed as 34 syncs of the record that the benchmark lacks.
Callgrind could not run either version: both crash under it in rustix's lookup of the vDSO.

The single-row inserts of entries took 40% of the storing thread with long logs, so a run now inserts 16 rows per statement. In a C program with the same table, 25 rows per statement took 12 to 41% less time than one.

The builds ran at the same time on the same four cores. The table has the receiver's samples outside cryptography, divided by those in it, which is the same work in each build: medians and ranges of five runs, or seven in the last row.
The middle column is an incremental build, so the gain of the last column includes that of fewer code generation units.

| | 0.4.0 | No huge pages | And multi-row inserts |
|---|--:|--:|--:|
| Long logs, 300 users | 5.16 (4.96 to 5.68) | 5.26 (4.85 to 5.45) | 4.81 (4.55 to 5.05) |
| Long logs, one user | 5.01 (4.88 to 5.83) | 4.90 (4.61 to 5.46) | 4.80 (4.27 to 5.14) |
| Short logs, 300 users | 1.67 (1.52 to 1.89) | 1.63 (1.61 to 1.68) | 1.66 (1.53 to 2.15) |
| Short logs, one user | 1.79 (1.38 to 1.97) | 1.74 (1.46 to 1.90) | 1.88 (1.48 to 2.04) |
| Long logs, one user, again | 5.02 (4.67 to 5.79) | 5.06 (4.87 to 5.99) | 4.75 (4.21 to 5.24) |

With huge pages, the last row was 5.43 (4.54 to 5.74). With one user's short logs, two lookups of each log by its id take 14% of the storing thread in both versions. Caching them across imports was not tried.

## The newest entries on a new phone

[replication.md](replication.md) has the earlier steps. The table has the seconds until the 20 newest entries of
`year-of-history.toml`, one run per cell. The bound is the content of their logs at 1 Mbit/s.

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Release 0.1.0 | 43.3 | | |
| The newest log of any topic goes first, and older logs yield to circuits (`0e327d8`) | 23.5 | 27.0 | 16.8 |
| A new device's settings and group keys are urgent, and a short root goes early (`3d2bf4d`) | 21.0 | 24.5 | 14.7 |
| Bound | 14.1 | 17.1 | 7.1 |

A trace before `3d2bf4d` showed an idle link for 1.7 s after pairing, because the group of the user's own devices waited for the
router's usual delay. The first recent entry moved from 3.6 to 2.7 s. Making every shared join urgent was wrong: a user's other devices
then competed with the one that requested the join, so `45cdb61` limits it to new devices.

About 7 s above the bound remain. Pairing and settings take 2.6 s, and the group's announcements about 1.5 s. The rest is framing and the
20 newest public logs, most of which are not on the first page, because the relay cannot see the times of group entries. Sending recent
logs before the announcements was not tried: it would break the 4 s target of a join unless a pull could choose the order.
Only logs of bounded length would lower the bound itself.

With seed 3, a live message that missed its multicast waited 156 s for the end of the history. Since `0479040`, a long
response takes up grown logs every 20 s.

## Order across topics

With a month of history, the 20 newest entries took 387 s. Each group has its own source, so no sender can order all topics.

| Option | Outcome |
|---|---|
| Each response starts with its 20 newest logs | Needed, but by calculation that is 3 to 9 MB for 40 groups. |
| Older public logs use only spare capacity for 30 s | Removed. It did not order groups among themselves. |
| Send history at the link's lowest priority | Not built. A response's batches would overtake each other. |
| The device surveys every topic, pulls the 20 newest logs of all, and holds back the rest | Chosen. In a simulation with 30 users and 20 groups at 1 Mbit/s, the first page takes 4.2 s instead of 18.7 s. |
| End a held circuit, and let the router try again | Dropped. The router's rounds grow fourfold and then pause for 40 s. |
| Let a new device's groups come as shared deltas | 9.5 s in the same simulation, because a delta carries a whole group. With circuits it is 4.1 s. |

Single runs on a saturated machine, for the 20 newest entries:

| Scenario | Change | Time |
|---|---|--:|
| `aged-valley` | The survey, with the earlier router | 17.1 s, from 387 s |
| `aged-village` with 1,500 entries per member, debug build | The order also lasts while the own topic arrives | 26.4 s |
| The same | The 30 newest logs instead of 20 | 11.9 s |

In a trace of `aged-valley`, the groups opened only after 10 s, which the user's own topic took. In `aged-village`, one public entry of the page came with the
history; entries written during the fetch had probably displaced its log from the 20. The groups' control sessions take about 4 s of the link.

A live entry of a log that the device lacks still waits behind the buffered history of its group's circuit, which shares the link with 40 others. With a year of
history that took 28 s at the median. Pulling the history of only a few groups at a time was not tried.

Those 40 circuits each delivered too little for a lock's review, so the router's further circuits pulled the same history. In 160 s of `aged-village` the devices
got 2,574 duplicate records and stored 11,408. With a lock that lasts while the device's link is busy, they got 37 and stored 17,669.

## Posts and previews

The lab counts the 20 newest entries of any purpose or group. A user sees the timeline and the list of chats instead, so `benchmarks/history.py new-phone DIR` compares those
with the first device's. The stores are `aged-village` with mirrors: 300 members with 7,300 entries each, 299 follows and 41 chats. The link has 1 Mbit/s and 100 ms.
The machine's load average was 50 to 390.

| Change | The 20 newest posts | All 41 previews |
|---|--:|--:|
| None | 2 of them after 180 s | 8 of them after 180 s |
| The first fetch adds the 30 newest post logs and each group's 2 newest logs | 7.4 s; 7.7 s | 18.7 s; 22 of them after 23 s |
| Three more, which were not measured apart | 11.4, 11.1 and 10.6 s | 13.2, 12.7 and 12.5 s |

The target of 15 s is met. The link is busy throughout: 1.57 MB have passed by the last preview. The three further changes came from a trace of the second run:

- The groups opened only at 13.8 s. The link entry reached the relay with a keyring entry of 35 kB, so it was not live, and it followed the 900 kB of the user's own history.
  A change of the root now goes ahead of that transfer. This is why the posts are later than before: they share the link with the groups' keys.
- The 41 control sessions took 4.5 s, so the first fetch had ended, and each group was pulled whole. Control sessions now extend it.
- A limited response had a quarter of the weight of the own history. It now has four times its weight.

In the simulated network, `the_newest_posts_and_every_chat_preview_precede_the_history` takes 3.6 s, and 15.8 s without the first change.
The older test of the 20 newest entries takes 5.4 s; it took 4.2 s when it was written. A chat whose two newest logs both end in a reaction still gets its preview with its history.

`shardfeed-lab run scenarios/year-of-history.toml` has its 20 newest entries after 7.3 s with these changes, in one run without a violation. It was not run without them.
