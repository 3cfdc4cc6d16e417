# Comparisons with earlier commits

Single runs on different machines had suggested that first sync was 8 to 15% slower than at `aebb704`, and that the small
rejoins were slower than at `f8e484f`. Each comparison here alternates the release builds of two commits for three rounds, the
older first, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB. Commas separate the rounds in order.

## `valley-rejoin-1k`: `f8e484f` and `fbb1203`

```sh
shardfeed-lab run scenarios/valley-rejoin-1k.toml --set seed=61201 --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=170
```

The rounds had the unused seeds 61201 to 61203, with bounds of 48.4, 51.0 and 55.2 s, and stores on tmpfs. No run had a violation or saturated the host.

| | `f8e484f` | `fbb1203` |
|---|---|---|
| p99, s | 89.5, 79.7, 94.0 | 71.4, 74.0, 77.0 |
| Maximum, s | 100.8, 86.9, 111.1 | 73.3, 76.6, 77.6 |
| From relays, MB | 138, 124, 147 | 113, 115, 121 |
| To relays, MB | 25, 20, 28 | 12, 11, 13 |
| Slowest of 20 joins, s | 16.7, 31.5, 11.4 | 16.8, 13.4, 33.3 |
| Live delivery during catch-up, p99, s | 15.1, 14.0, 6.2 | 20.8, 18.1, 32.7 |

Live delivery during the catch-up is worse in every round. The cause of that difference was not traced.

## Small rejoins: `f8e484f` and `a475a70`

```sh
taskset -c 0-15 shardfeed-lab run scenarios/short-outage.toml --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=25 --data-dir TMPFS_DIRECTORY --report report.json
```

`run.duration_s` was 55 for `morning-return` and `thin-links`, and 40 for `relay-loss`, which also had `events.1.duration_s=22`.
Every scenario had seed 1, 600 devices and 8 relays. Two ran at a time, on 16 cores each. No run had a violation or an unfinished device.

| Scenario, bound | Commit | p50, s | p99, s | Maximum, s | From relays, MB | All links, MB | CPU per device, s | Saturated, s |
|---|---|---|---|---|---|---|---|---|
| `short-outage`, 1.9 s | `f8e484f` | 2.5, 2.4, 2.6 | 3.9, 3.8, 4.3 | 4.4, 4.8, 4.4 | 9.0, 9.0, 8.9 | 33, 34, 32 | 0.11, 0.11, 0.12 | 0 |
| | `a475a70` | 2.1, 2.3, 2.4 | 3.3, 3.4, 3.7 | 4.8, 3.5, 3.9 | 8.6, 8.7, 9.1 | 37, 40, 41 | 0.11, 0.12, 0.12 | 0 |
| `morning-return`, 1.9 s | `f8e484f` | 3.8, 4.5, 3.8 | 4.9, 5.8, 5.7 | as p99 | 9.2, 8.3, 8.9 | 72, 68, 73 | 0.20, 0.19, 0.18 | 0 |
| | `a475a70` | 5.0, 5.6, 4.6 | 7.6, 7.3, 6.7 | as p99 | 6.1, 6.2, 6.2 | 112, 105, 108 | 0.62, 0.64, 0.63 | 9, 11, 10 |
| `relay-loss`, 3.0 s | `f8e484f` | 9.1, 7.8, 9.8 | 12.3, 10.3, 13.1 | 14.0, 11.7, 14.3 | 51.8, 50.6, 52.0 | 401, 364, 369 | 0.32, 0.29, 0.30 | 0 |
| | `a475a70` | 9.4, 10.0, 9.5 | 12.0, 12.7, 13.8 | 13.9, 14.8, 15.4 | 44.2, 45.6, 41.6 | 466, 474, 398 | 0.34, 0.35, 0.34 | 8, 11, 10 |
| `thin-links`, 9.8 s | `f8e484f` | 7.9, 7.5, 7.2 | 14.1, 13.2, 13.3 | 17.2, 15.3, 16.4 | 11.9, 11.0, 11.7 | 75, 71, 73 | 0.19, 0.19, 0.21 | 0 |
| | `a475a70` | 7.3, 7.1, 8.0 | 13.7, 13.5, 14.2 | 16.1, 14.8, 15.0 | 10.6, 10.6, 10.7 | 76, 74, 76 | 0.20, 0.21, 0.20 | 0 |

The slowest join of `thin-links` took 5.3, 13.5 and 5.8 s at `f8e484f`, and 11.5, 12.3 and 10.1 s at `a475a70`.

Only `short-outage` is faster. `morning-return` is 28% slower and uses 3.4 times the processor time per device; the cause was not
traced. Saturation may inflate the newer commit's times there and in `relay-loss`. The p99 ranges of `relay-loss` and `thin-links` overlap.

### On 32 cores: `f8e484f` and `4d73fea`

The same settings, one scenario at a time. The third round of `f8e484f` exceeded the 220 s allowed for both scenarios with their set-up, and has no figures.

| p99, s | `f8e484f` | `4d73fea` |
|---|---|---|
| `short-outage` | 3.7, 4.2 | 2.7, 2.7, 2.6 |
| `relay-loss` | 8.7, 10.7 | 9.1, 8.1, 10.2 |

## The baseline: `d8113c5` and `d6fbcd0`

```sh
shardfeed-lab run scenarios/village-rejoin.toml --set seed=6101 --data-dir TMPFS_DIRECTORY --report report.json
```

Three seeds ran at a time, with 150 devices each. No run had a violation or an unfinished device. With `d6fbcd0` the host was 16 to 17% busy
and never saturated; the baseline reports neither that nor the bound. `valley-rejoin-1k` was not compared.

| Seed, bound | Commit | p50, s | p99, s | Maximum, s | From relays, MB | All links, MB | CPU per device, s | Slowest join, s |
|---|---|---|---|---|---|---|---|---|
| 1, 2.2 s | `d8113c5` | 10.4, 15.6, 15.5 | 15.1, 20.3, 20.8 | 15.2, 20.7, 21.1 | 8.9, 9.2, 9.0 | 42, 42, 42 | 0.25, 0.24, 0.25 | 5.6, 5.2, 5.2 |
| | `d6fbcd0` | 4.1, 3.8, 3.8 | 5.4, 5.3, 5.0 | 5.9, 5.3, 5.1 | 5.0, 4.6, 4.8 | 101, 93, 99 | 0.35, 0.33, 0.34 | 7.6, 8.5, 6.4 |
| 6101, 1.9 s | `d8113c5` | 16.8, 15.7, 13.4 | 19.5, 19.6, 16.3 | 19.5, 19.6, 16.4 | 7.5, 7.5, 7.5 | 43, 43, 43 | 0.27, 0.24, 0.25 | 5.4, 5.6, 7.0 |
| | `d6fbcd0` | 4.3, 4.5, 6.4 | 6.3, 6.2, 8.0 | 6.7, 6.4, 8.0 | 4.8, 5.1, 4.6 | 102, 104, 99 | 0.34, 0.34, 0.33 | 5.5, 5.5, 5.4 |
| 6102, 2.6 s | `d8113c5` | 12.7, 10.5, 12.6 | 16.9, 17.5, 19.3 | 16.9, 17.5, 19.4 | 9.6, 9.5, 9.6 | 53, 53, 52 | 0.31, 0.28, 0.30 | 5.5, 6.6, 5.8 |
| | `d6fbcd0` | 4.9, 5.1, 5.4 | 5.9, 6.7, 6.9 | 6.0, 7.1, 7.0 | 5.7, 6.1, 6.5 | 126, 129, 138 | 0.40, 0.41, 0.42 | 6.2, 7.1, 5.9 |

The median p99 falls from 19.3 to 6.2 s. The bytes on all links, the LAN included, grow 2.4 times, and joins are no faster.

## First sync: `aebb704` and `a475a70`

`shardfeed-lab bench first-sync --no-peers --runs 1` ran up to three times per round, with the one-user variants deleted from
`bench/first_sync.rs` in both commits. A timeout of 55 s per round left one sample of `aebb704`, and two or three of `a475a70`.

| | `aebb704` | `a475a70` | Medians |
|---|---|---|---|
| 1,000 x 100, 1,000 entries/s | 122, 137, 146 | 134 / 162, 131 / 166 / 147, 160 / 143 / 140 | 137 and 145 |
| 20,000 x 1, 1,000 logs/s | 17.4, 24.2, 20.4 | 21.6 / 22.5, 18.6 / 20.4 / 24.8, 17.9 / 18.7 / 22.5 | 20.4 and 21.0 |
| 1,000 x 100, peak MiB | 27 to 30 | 37 to 39 | 28 and 38 |
| 20,000 x 1, peak MiB | 29 to 31 | 41 to 46 | 30 and 45 |

No slowdown is visible, but the samples vary by more than the 8 to 15% in question. Peak memory has grown by 10 to 15 MiB.

## Scuttlebutt, Hypercore and `f921553`

Each round ran `first-sync` twice and `reconnect,join,five-peers,restart` once, in 184 s, then five peer drivers at a time on 4 cores each.
The peers thus shared the disk with each other, and Shardfeed did not. SSB's group join was not repeated.
The same cases at `aebb704` exceeded a timeout of 480 s in all three rounds and left no figures; the slow step was not identified.

| | Shardfeed | SSB | Hypercore |
|---|---|---|---|
| 1,000 x 100, 1,000 entries/s | 148 / 159, 143 / 156, 147 / 150 | 4.87, 5.82, 5.96 | 3.33, 3.99, 3.78 |
| The same, one user | 165 / 176, 142 / 149, 157 / 167 | | |
| The same, peak MiB | 35 to 40 | 380, 379, 381 | 956, 958, 914 |
| 20,000 x 1, 1,000 logs/s | 17.1 / 19.4, 19.9 / 21.8, 19.9 / 20.1 | 3.83 / 3.66, 3.85 / 4.31, 4.03 / 4.23 | 1.09, 1.29, 1.21 |
| The same, one user | 19.7 / 21.0, 19.5 / 19.9, 18.8 / 19.7 | | |
| The same, peak MiB | 37 to 45 | 181 to 190 | 1,366 to 1,373 |
| Known peer, B | 398, 399, 400 | 641 | 4,038,391 |
| The same after a restart, B | 397, 398, 400 | | |
| Stranger, B | 11,226 to 11,246 | 2,339,883 | 4,038,391 |
| Overhead per changed log, known peer, B | 82 | 532 | 126 |
| The same, stranger, B | 97, 94, 94 | 415 | 126 |
| Join of 360 kB, ms | 94, 115, 123 | | |
| Idle, kB/h | 13.5 | | |
| Five peers, x bytes from one | 1.01 | | |
| Restart, ms | 32, 33, 28 | | |

## The cost of the bug fixes: `fc745e9` and `186608d`

```sh
cargo build --release --locked -p shardfeed-lab
target/release/shardfeed-lab run scenarios/valley-rejoin-1k.toml --set seed=61201 --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=170 --data-dir TMPFS_DIRECTORY --report valley-rejoin-1k.json
rm -rf TMPFS_DIRECTORY
target/release/shardfeed-lab run scenarios/short-outage.toml --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=25 --data-dir TMPFS_DIRECTORY --report short-outage.json
rm -rf TMPFS_DIRECTORY
```

The scenarios ran one at a time on all 32 cores of an AMD EPYC virtual machine with 125 GiB usable, with 8 relays, stores on tmpfs and
no warm-up round. The tables have every run. None had a violation or an unfinished device, or saturated the machine.
Commits after `186608d` were not measured, and tmpfs hides the cost of any added fsync.

`valley-rejoin-1k` had the seeds 61201 to 61203, one per round.

| | `fc745e9` | `186608d` |
|---|---|---|
| p50, s | 59.6, 61.8, 66.9 | 60.5, 61.7, 66.6 |
| p99, s | 69.9, 72.1, 76.9 | 70.6, 74.1, 77.1 |
| Maximum, s | 70.8, 74.9, 78.1 | 71.4, 76.7, 78.0 |
| Bound, s | 48.4, 51.0, 55.2 | 48.4, 51.0, 55.2 |
| From relays, MB | 110.0, 112.6, 120.7 | 110.5, 117.4, 120.8 |
| Of those, circuits, MB | 2.0, 2.0, 2.8 | 3.3, 3.6, 3.7 |
| To relays, MB | 11.4, 11.0, 12.5 | 12.0, 12.3, 12.3 |
| All links, MB | 1,125, 1,050, 1,025 | 1,147, 1,074, 1,069 |
| Slowest of 20 joins, first message, s | 14.4, 8.4, 20.4 | 8.3, 12.9, 32.0 |
| The same, all announcements, s | 16.9, 12.2, 26.5 | 12.2, 24.3, 34.2 |
| Live delivery during catch-up, p99, s | 22.0, 24.8, 23.4 | 19.2, 22.5, 33.4 |
| Relay peak memory, MiB | 195, 190, 188 | 192, 195, 191 |
| CPU of the busiest relay, s | 26.9, 28.4, 29.2 | 28.2, 27.4, 31.2 |
| CPU per device, s | 0.802, 0.767, 0.750 | 0.862, 0.815, 0.860 |

`short-outage` had seed 1 in every round. It has no joins, and only 15 to 17 live deliveries during the catch-up.

| | `fc745e9` | `186608d` |
|---|---|---|
| p50, s | 1.50, 1.55, 1.48 | 1.54, 1.54, 1.60 |
| p99, s | 2.78, 2.79, 2.56 | 2.65, 2.80, 2.87 |
| Maximum, s | 4.55, 3.68, 3.05 | 2.95, 4.24, 3.39 |
| Bound, s | 1.89 | 1.89 |
| From relays, MB | 7.6, 7.7, 7.5 | 7.7, 7.6, 7.6 |
| To relays, MB | 1.8, 1.9, 1.7 | 1.8, 1.8, 1.9 |
| All links, MB | 36, 42, 35 | 36, 38, 37 |
| Live delivery during catch-up, p99, s | 0.22, 0.21, 0.22 | 0.42, 0.21, 0.19 |
| Relay peak memory, MiB | 140, 141, 140 | 139, 140, 139 |
| CPU of the busiest relay, s | 3.5, 3.7, 3.6 | 3.4, 3.5, 3.8 |
| CPU per device, s | 0.132, 0.137, 0.131 | 0.140, 0.137, 0.145 |

Both scenarios together, with their set-up and audit:

| | `fc745e9` | `186608d` |
|---|---|---|
| Wall time, s | 257, 256, 260 | 260, 267, 279 |
| CPU time, s | 3,013, 2,900, 2,853 | 3,300, 3,293, 3,449 |
| Virtual cores waiting for the physical host, s | 11, 12, 14 | 26, 24, 47 |

The p99 of `valley-rejoin-1k` is 0.3 to 2.9% higher for the same seed, and the p99 ranges of `short-outage` overlap. In every round of
`valley-rejoin-1k`, devices use more CPU time (6 to 15%) and circuits carry more bytes (0.9 to 1.6 MB). The slowest join is worse in two rounds
of three, and live delivery during the catch-up in one. The median CPU time of a whole round is 14% higher. No cause was traced. The physical
host has other tenants, and the newer commit's runs waited longer for it, which may account for a part of the differences.

## The cost of the bug fixes: `fc745e9` and `9f83b5f`

```sh
cargo build --release --locked -p shardfeed-lab
target/release/shardfeed-lab run scenarios/valley-rejoin-1k.toml --set seed=61201 --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=170 --data-dir TMPFS_DIRECTORY --report valley-rejoin-1k.json
rm -rf TMPFS_DIRECTORY
target/release/shardfeed-lab run scenarios/short-outage.toml --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=25 --data-dir TMPFS_DIRECTORY --report short-outage.json
rm -rf TMPFS_DIRECTORY
```

The scenarios ran one at a time on all 32 cores of an AMD EPYC virtual machine with 125 GiB usable, with 8 relays, stores on tmpfs and
no warm-up round. The tables have every run. None had a violation or an unfinished device, or saturated the machine.
Each commit ran its own lab, and that of `9f83b5f` exempts fewer deliveries from the deadline during a rejoin.
Commits after `9f83b5f` were not measured, and tmpfs hides the cost of any added fsync.

`valley-rejoin-1k` had the seeds 61201 to 61203, one per round.

| | `fc745e9` | `9f83b5f` |
|---|---|---|
| p50, s | 58.2, 65.8, 67.8 | 60.7, 63.8, 69.0 |
| p99, s | 69.1, 75.7, 79.3 | 72.8, 75.4, 79.4 |
| Maximum, s | 70.0, 78.0, 80.3 | 73.5, 77.0, 81.0 |
| Bound, s | 48.4, 51.0, 55.2 | 48.4, 51.0, 55.2 |
| From relays, MB | 108.2, 117.6, 121.1 | 113.9, 118.5, 125.8 |
| Of those, circuits, MB | 2.2, 1.8, 2.5 | 6.1, 5.3, 7.2 |
| To relays, MB | 11.4, 10.0, 12.8 | 15.6, 13.6, 17.3 |
| All links, MB | 1,124, 1,023, 1,038 | 1,130, 1,067, 1,064 |
| Slowest of 20 joins, first message, s | 7.1, 10.3, 24.0 | 21.4, 7.9, 25.1 |
| The same, all announcements, s | 13.9, 27.7, 28.0 | 25.9, 27.7, 34.7 |
| Live delivery during catch-up, p99, s | 19.2, 25.8, 22.9 | 23.4, 22.0, 25.8 |
| Relay peak memory, MiB | 189, 194, 199 | 198, 205, 190 |
| CPU of the busiest relay, s | 28.9, 28.1, 29.2 | 28.6, 26.8, 30.3 |
| CPU per device, s | 0.844, 0.770, 0.766 | 0.873, 0.809, 0.865 |

`short-outage` had seed 1 in every round. It has no joins, and only 8 to 23 live deliveries during the catch-up.

| | `fc745e9` | `9f83b5f` |
|---|---|---|
| p50, s | 1.55, 1.53, 1.48 | 1.49, 1.62, 1.63 |
| p99, s | 2.79, 2.63, 2.59 | 2.60, 2.77, 2.73 |
| Maximum, s | 4.07, 3.04, 3.02 | 2.92, 3.14, 4.15 |
| Bound, s | 1.89 | 1.89 |
| From relays, MB | 7.8, 7.7, 7.5 | 7.5, 7.6, 7.9 |
| To relays, MB | 1.9, 1.9, 1.9 | 1.8, 1.9, 1.9 |
| All links, MB | 38, 41, 33 | 34, 36, 38 |
| Live delivery during catch-up, p99, s | 0.66, 0.18, 0.37 | 0.36, 0.37, 0.39 |
| Relay peak memory, MiB | 138, 136, 136 | 140, 141, 140 |
| CPU of the busiest relay, s | 3.3, 3.6, 3.7 | 3.6, 3.4, 3.5 |
| CPU per device, s | 0.132, 0.135, 0.132 | 0.137, 0.141, 0.142 |

Both scenarios together, with their set-up and audit:

| | `fc745e9` | `9f83b5f` |
|---|---|---|
| Wall time, s | 265, 264, 261 | 268, 263, 277 |
| CPU time, s | 3,217, 2,932, 2,827 | 3,303, 3,110, 3,374 |
| Virtual cores waiting for the physical host, s | 122, 56, 8 | 20, 11, 43 |

For the same seed, the p99 of `valley-rejoin-1k` is 5.3% higher, 0.3% lower and 0.2% higher. The p99 ranges of `short-outage` overlap.
In every round of `valley-rejoin-1k`, circuits carry 2.7 to 2.9 times the bytes (3.5 to 4.8 MB more), relays receive 35 to 37% more on access
links (3.6 to 4.5 MB) and send 0.8 to 5.3% more to the devices, and devices use 3 to 13% more CPU time. The slowest join and live delivery during
the catch-up are each worse in two rounds of three. In every round of `short-outage`, devices use 4 to 8% more CPU time and the relay peak memory
is 2 to 5 MiB higher. The median CPU time of a whole round is 13% higher (3, 6 and 19% by round). No cause was traced. The physical host has
other tenants: the older commit waited longer for it in the first two rounds and the newer in the third, which may affect the differences.

## The cost of the bug fixes: `fc745e9` and `c37bc0e2`

```sh
cargo build --release --locked -p shardfeed-lab
target/release/shardfeed-lab run scenarios/valley-rejoin-1k.toml --set seed=61201 --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=170 --data-dir TMPFS_DIRECTORY --report valley-rejoin-1k.json
rm -rf TMPFS_DIRECTORY
target/release/shardfeed-lab run scenarios/short-outage.toml --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=25 --data-dir TMPFS_DIRECTORY --report short-outage.json
rm -rf TMPFS_DIRECTORY
```

The scenarios ran one at a time on all 32 cores of an AMD EPYC virtual machine with 125 GiB usable, with 8 relays, stores on tmpfs and
no warm-up round. The tables have every run. None had a violation or an unfinished device, or saturated the machine.
Each commit ran its own lab, and that of `c37bc0e2` exempts fewer deliveries from the deadline during a rejoin.
Commits after `c37bc0e2` were not measured, and tmpfs hides the cost of any added fsync.

`valley-rejoin-1k` had the seeds 61201 to 61203, one per round.

| | `fc745e9` | `c37bc0e2` |
|---|---|---|
| p50, s | 60.5, 61.4, 68.4 | 59.5, 63.4, 67.6 |
| p99, s | 70.4, 71.2, 79.3 | 70.8, 74.9, 77.6 |
| Maximum, s | 73.3, 72.9, 81.2 | 71.8, 78.1, 78.5 |
| Bound, s | 48.4, 51.0, 55.2 | 48.4, 51.0, 55.2 |
| From relays, MB | 109.5, 112.3, 123.2 | 110.9, 118.0, 121.4 |
| Of those, circuits, MB | 2.3, 2.0, 4.5 | 6.0, 5.1, 4.2 |
| To relays, MB | 11.8, 10.5, 13.2 | 16.1, 13.6, 13.5 |
| All links, MB | 1,100, 1,036, 1,038 | 1,141, 1,046, 1,063 |
| Slowest of 20 joins, first message, s | 14.8, 21.9, 36.0 | 30.7, 26.1, 33.4 |
| The same, all announcements, s | 20.5, 24.1, 38.1 | 32.9, 28.3, 35.5 |
| Live delivery during catch-up, p99, s | 22.9, 24.8, 31.5 | 31.5, 28.5, 34.7 |
| Relay peak memory, MiB | 186, 193, 183 | 189, 196, 192 |
| CPU of the busiest relay, s | 29.6, 29.3, 35.4 | 28.6, 30.9, 30.1 |
| CPU per device, s | 0.850, 0.797, 0.906 | 0.898, 0.960, 0.892 |

`short-outage` had seed 1 in every round. It has no joins, and only 16 to 32 live deliveries during the catch-up.

| | `fc745e9` | `c37bc0e2` |
|---|---|---|
| p50, s | 1.55, 1.60, 1.59 | 1.69, 1.95, 1.63 |
| p99, s | 2.65, 2.71, 2.76 | 2.82, 3.04, 2.81 |
| Maximum, s | 4.41, 2.95, 4.47 | 3.17, 3.25, 3.09 |
| Bound, s | 1.89 | 1.89 |
| From relays, MB | 7.5, 7.8, 7.7 | 8.1, 8.5, 7.8 |
| To relays, MB | 1.8, 1.9, 2.0 | 2.1, 2.1, 1.9 |
| All links, MB | 35, 34, 39 | 37, 38, 36 |
| Live delivery during catch-up, p99, s | 0.30, 0.44, 0.25 | 0.43, 0.34, 0.22 |
| Relay peak memory, MiB | 136, 141, 136 | 139, 140, 140 |
| CPU of the busiest relay, s | 3.7, 3.8, 4.1 | 3.7, 4.3, 3.6 |
| CPU per device, s | 0.133, 0.135, 0.147 | 0.172, 0.194, 0.169 |

Both scenarios together, with their set-up and audit:

| | `fc745e9` | `c37bc0e2` |
|---|---|---|
| Wall time, s | 266, 270, 285 | 271, 287, 283 |
| CPU time, s | 3,167, 3,092, 3,284 | 3,316, 3,744, 3,542 |
| Virtual cores waiting for the physical host, s | 20, 132, 74 | 11, 203, 23 |

For the same seed, the p99 of `valley-rejoin-1k` is 0.5% higher, 5.2% higher and 2.1% lower. In every round, the p99 of live delivery during
the catch-up is higher (37, 15 and 10%), relays receive more on access links (36, 29 and 2%), and the relay peak memory is 3 to 9 MiB higher.
In the first two rounds, circuits carry 2.6 times the bytes, devices use 6 and 20% more CPU time, and the slowest join is worse. In the third,
these three are 2 to 7% lower.

`short-outage` is slower in every round, and the ranges of the two commits do not overlap: the p50 is 9, 22 and 2% higher, and the p99 6, 12
and 2%. Devices use 29, 44 and 15% more CPU time, against 4 to 8% in the comparison with `9f83b5f`, and receive 1 to 9% more from relays.
The maximum is lower in two rounds of three.

The median CPU time of a whole round is 12% higher (5, 21 and 8% by round). No cause was traced. The physical host has other tenants: the
newer commit waited longer for it in the second round and the older in the other two, which may affect the differences.

## Release 0.4.0 and `48f349c1`: small rejoins

In this section and the next two, 0.4.0 is `e8a4fc6` with the lab's [corrected loader](lab.md). Each commit ran its own lab, with the scenarios' stores on tmpfs
and no warm-up round. An arrow leads from 0.4.0 to the newer commit.

The seeds were 88101 to 88103, one per round. `short-outage` and then `thin-links` ran on 16 cores, beside `relay-loss` and then `morning-return` on the other 16.
The first sync followed alone, also on tmpfs.

```sh
TMPDIR=/dev/shm taskset -c "$CORES" shardfeed-lab run "scenarios/$SCENARIO.toml" --set seed="$SEED" \
  --set topology.relay_valleys=4 --set run.lead_time_s=10 --set run.duration_s="$DURATION" --report report.json
TMPDIR=/dev/shm shardfeed-lab bench first-sync --no-peers --runs 1
```

The duration was 25 s for `short-outage`, 40 s for `relay-loss` (with `--set events.1.duration_s=22`) and 55 s for the others.

| | 0.4.0 | `48f349c1` |
|---|---|---|
| `morning-return`, p99, s | 5.8, 6.1, 6.3 | 7.2, 9.4, 11.1 |
| `relay-loss`, p99, s | 12.3, 11.1, 13.4 | 11.6, 11.1, 17.3 |
| `short-outage`, p99, s | 3.7, 3.7, 3.6 | 4.4, 4.5, 8.4 |
| `thin-links`, p99, s | 14.3, 14.6, 13.5 | 18.9, 19.4, 19.3 |
| First sync, 1,000 x 100, entries/s | 201,216, 161,891, 173,037 | 188,231, 153,946, 165,558 |
| First sync, 20,000 x 1, logs/s | 24,230, 29,006, 20,409 | 21,762, 19,397, 24,386 |
| First sync, peak memory, MiB | 40 | 83 |

No run had a violation or an unfinished device. This comparison found the regressions: three scenarios are slower in every round, and the peak memory of a first sync doubled.

## Release 0.4.0 and `052fc26b`: large rejoins

The two scenarios ran at the same time, with the seeds 88201 to 88203.

```sh
export TMPDIR=/dev/shm
taskset -c 0-19 shardfeed-lab run scenarios/valley-rejoin-1k.toml --set seed="$SEED" --set topology.relay_valleys=4 \
  --set run.lead_time_s=10 --set run.duration_s=170 --report rejoin.json &
taskset -c 20-31 shardfeed-lab run scenarios/valley-storm-400.toml --set seed="$SEED" \
  --set run.lead_time_s=10 --set run.duration_s=200 --report storm.json
```

| `valley-rejoin-1k` | 0.4.0 | `052fc26b` |
|---|---|---|
| p50, s | 63.5, 65.3, 60.1 | 32.3, 32.2, 35.1 |
| p99, s | 76.6, 79.4, 72.7 | 72.4, 73.7, 72.9 |
| Maximum, s | 78.9, 80.1, 75.0 | 77.5, 74.7, 76.5 |
| Bound, s | 47.9, 52.0, 49.5 | 47.9, 52.0, 49.5 |
| From relays, MB | 117.0, 124.6, 114.2 | 112.3, 116.3, 113.5 |
| Joins, first message, p99, s | 26.5, 27.2, 5.2 | 8.8, 8.9, 8.9 |
| Joins, all announcements, p99, s | 28.9, 33.8, 30.9 | 17.9, 17.0, 16.2 |
| Live delivery during catch-up, p99, s | 28.5, 29.7, 20.4 | 36.9, 19.2, 11.5 |
| Relay peak memory, MiB | 198, 199, 195 | 317, 312, 304 |
| CPU per device, s | 0.97, 0.98, 0.94 | 0.84, 0.84, 0.78 |
| Violations | 0, 0, 0 | 0, 0, 0 |

| `valley-storm-400` | 0.4.0 | `052fc26b` |
|---|---|---|
| Outage of 6 h, p50, s | 66.7, 64.3, 63.9 | 41.1, 44.7, 46.3 |
| The same, p99, s | 75.0, 72.9, 72.3 | 60.9, 63.8, 61.0 |
| The same, maximum, s | 77.1, 73.4, 73.1 | 61.5, 64.0, 63.0 |
| The same, bound, s | 28.0, 27.6, 31.1 | 28.0, 27.6, 31.1 |
| The same, from relays, MB | 33.6, 32.3, 31.7 | 27.9, 28.8, 27.7 |
| Outage of 30 min, p50, s | 50.2, 44.8, 47.3 | 3.2, 3.3, 4.7 |
| The same, p99, s | 58.4, 58.2, 58.2 | 12.1, 19.0, 13.9 |
| The same, maximum, s | 59.1, 58.5, 59.4 | 13.9, 19.0, 14.0 |
| The same, bound, s | 6.7, 6.9, 8.2 | 6.7, 6.9, 8.2 |
| The same, from relays, MB | 4.5, 4.5, 4.8 | 2.3, 2.7, 2.6 |
| Joins, first message, p99, s | 20.8, 17.9, 6.7 | 2.6, 6.9, 3.4 |
| Joins, all announcements, p99, s | 27.8, 29.0, 19.9 | 9.7, 20.6, 7.4 |
| Live delivery during catch-up, p99, s | 48.7, 46.8, 45.0 | 25.3, 30.9, 3.3 |
| Relay peak memory, MiB | 136, 132, 132 | 202, 212, 193 |
| CPU per device, s | 1.00, 0.84, 0.81 | 0.80, 0.74, 0.71 |
| Violations | 194, 165, 0 | **4, 9, 0** |

No device was unfinished. Both commits fail the storm's audit with two seeds of three. The kinds of those violations were not recorded.

The p50 of `valley-rejoin-1k` is 42 to 51% lower. Its p99 shows no clear gain, because the ranges overlap. Live delivery is worse in the first round, and the first message of a join in the third.
In the storm, every time in the table is lower in every round. A relay's peak memory is 46 to 60% higher in both scenarios.
The virtual cores waited 744, 79 and 78 s for the physical host under 0.4.0, and 234, 157 and 41 s under the newer commit, so the first round is the least reliable.

## Release 0.4.0 and `cfc4cc3c`: small rejoins, first sync, Scuttlebutt and Hypercore

`short-outage` and `morning-return` ran on 14 cores each, with the command and durations of the comparison with `48f349c1` and the seeds 88301 to 88303.
No run had a violation or an unfinished device. Commits after `cfc4cc3c` were not measured.

| 0.4.0 → `cfc4cc3c` | `short-outage` | `morning-return` |
|---|---|---|
| p50, s | 2.87, 1.99, 2.48 → 3.19, 2.79, 2.73 | 3.52, 3.65, 4.13 → 4.62, 5.65, 4.46 |
| p99, s | 4.45, 3.42, 4.04 → 4.51, 4.85, 5.22 | 5.56, 5.34, 6.15 → 6.24, 7.45, 7.09 |
| Maximum, s | 5.00, 3.65, 4.37 → 5.24, 5.54, 6.71 | The same as the p99 |
| Bound, s | 1.87, 1.89, 1.86 | 2.13, 2.31, 2.92 |
| From relays, MB | 10.2, 8.1, 9.9 → 5.8, 5.1, 6.1 | 9.8, 8.2, 8.2 → 9.4, 7.9, 7.9 |
| Live delivery during catch-up, p99, s | 3.78, 1.04, 1.75 → 2.70, 0.81, 0.65 | 1.68, 0.48, 0.58 → 0.72, 0.36, 0.69 |
| Relay peak memory, MiB | 142, 146, 143 → 220, 217, 215 | 193, 194, 184 → 305, 292, 300 |
| CPU per device, s | 0.17, 0.14, 0.16 → 0.17, 0.16, 0.16 | 0.24, 0.21, 0.23 → 0.21, 0.23, 0.23 |

Both scenarios are still slower than 0.4.0 in every round, and the ranges of the p99 do not overlap. It is 1, 42 and 29% higher in `short-outage`, and 12, 40 and 15% higher in `morning-return`.

The first sync ran at the same time on the other 4 cores, with its stores on ext4. Its rates are therefore not comparable with those on an idle machine or on tmpfs.
The peer drivers ran once, with Node.js 20.20.2, because that run took 178 s.

```sh
taskset -c 28-31 shardfeed-lab bench first-sync --runs 1             # the first round of cfc4cc3c
taskset -c 28-31 shardfeed-lab bench first-sync --no-peers --runs 2  # every other round
```

A slash separates the two runs of a round, the lower first.

| | 0.4.0 | `cfc4cc3c` | SSB | Hypercore |
|---|---|---|--:|--:|
| 1,000 x 100, 1,000 entries/s | 98 / 118, 122 / 170, 113 / 134 | 119, 127 / 146, 132 / 153 | 6.75 | 4.33 |
| The same, one user | 96 / 141, 117 / 169, 107 / 159 | 141, 144 / 178, 129 / 166 | | |
| The same, peak MiB | 39.9 to 43.3 | 58.5 to 65.9 | 378 | 1,013 |
| 20,000 x 1, 1,000 logs/s | 12.3 / 14.6, 16.0 / 21.5, 15.0 / 18.0 | 14.5, 15.0 / 18.6, 17.2 / 19.6 | 4.83 | 1.55 |
| The same, one user | 11.6 / 13.3, 18.4 / 22.7, 15.1 / 21.9 | 20.4, 15.3 / 22.7, 16.7 / 19.8 | | |
| The same, peak MiB | 45.6 to 48.6 | 60.3 to 66.9 | 180 | 1,371 |

Each median rate of `cfc4cc3c` is within the range of 0.4.0, so these runs show neither a gain nor a loss. The median peak memory with long logs rose from 41 to 62 MiB, and one sample of ten exceeded the target of 64.
