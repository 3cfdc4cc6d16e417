# Baseline

Commit `d8113c55762869ef27bebfce46c420c0c735d5c5` is the first on which `valley-rejoin-1k` passed on
one machine. It already shares fetches over the LAN. The full reports are in
[benchmarks/results/baseline/](../benchmarks/results/baseline/).

```sh
shardfeed-lab run scenarios/village-rejoin.toml --report village-rejoin.json
shardfeed-lab run scenarios/valley-rejoin-1k.toml --report valley-rejoin-1k.json --data-dir TMPFS_DIRECTORY
```

| | `village-rejoin` | `valley-rejoin-1k` |
|---|---|---|
| Devices, unfinished, violations | 150, 0, 0 | 1000, 0, 0 |
| Entries checked | 376,956 | 13,086,410 |
| Catch-up p50 / p99 / maximum, s | 14.8 / 19.3 / 19.7 | 217.6 / 226.3 / 227.3 |
| Relay floor, s | 20.6 | 249.1 |
| p99 over floor | 0.94 | 0.91 |
| Useful / all links / from relays / backhaul, MB | 25.7 / 42.0 / 8.9 / 3.1 | 389.3 / 684.0 / 210.1 / 136.8 |
| Join p99, first message / all announcements, s | 2.1 / 5.3 | 15.5 / 30.6 |
| Live p99, s | 0.18 | 0.64 |
| Relay peak / per device, MB | 41.8 / 3.7 | 272.2 / 6.2 |
| Set-up, s | 18 | 153 |

These are single runs of a release build on a 32-core AMD EPYC virtual machine
under a load average of 65 to 140. The 41 GB of stores of the larger run were on tmpfs, where fsync is
free, and `omit_idle_logs` was on.

The times vary widely under that load. Shortly before, commit `8f14053` gave a p99 of 133.3 s
on `valley-rejoin-1k`, with 88 false violations from a bug in the lab's audit. Five runs of
`village-rejoin` on nearby commits gave 19.3 to 26.1 s. Compare a later version with this commit by
running both alternately, not with this table.
