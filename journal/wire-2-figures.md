# Catch-up figures with wire version 2

Single runs on AMD EPYC virtual machines, before [shared deltas](deltas.md). Their reports are in
[benchmarks/results](../benchmarks/results).

## Catch-up

A valley returns after six hours. Each device lacks about 1,600 entries out of 19,000 logs. The *relay
floor* is the time that this content alone would take through the valley's two relays if every device
fetched its own copy. Devices get below it by sharing over their LAN. All links use the lab's shaper.

| | `valley-rejoin-1k` | `valley-rejoin` | `cooperative` | Target |
|---|--:|--:|--:|--:|
| Running devices | 1,000 | 8,000 | 180,000 | |
| Returning devices | 1,000 | 8,000 | 8,000 | |
| **Catch-up p99** | **82 s** | **104 s** | **97 s** | |
| Relay floor | 249 s | 255 s | 248 s | |
| p99 / floor | 0.33 | 0.41 | 0.39 | 0.5 |
| Unfinished devices; violations | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Entries checked | 13 million | 52 million | 902 million | |
| Join during the rejoin, first message, p99 | 3.7 s | 3.1 s | 3.1 s | 10 s |
| The same, all announcements | 6.1 s | 6.5 s | 5.7 s | 10 s |
| Live delivery across valleys, outside faults, p50 | 0.38 s | 0.26 s | 0.41 s | |
| The same, p99 | 0.84 s | 0.61 s | 1.22 s | 1.5 s; 2 s for `cooperative` |
| Largest relay, peak RSS | 165 MiB | 353 MiB | 414 MiB | 512 MiB |
| Memory per device | 5.7 MiB | 5.7 MiB | 4.6 MiB | 16 MiB |
| Set-up | 67 s | 115 s | 413 s | |
| Machines | 1 x 32 cores | 89 x 2, 9 x 4 and 2 x 8 cores | 221 x 4 and 2 x 8 cores | |
| Commit | `6ad6993` | `6f3490e` | `9a8cf7c` | |

`cooperative` also has a partition and pauses; with those periods, its live p99 across valleys is 4.9 s.
While a valley's uplinks are saturated by the rejoin, live entries to or from it took up to 103 s.

```sh
shardfeed-lab run scenarios/valley-rejoin.toml --hosts "$HOSTS" --index "$INDEX" --relay-hosts 11 --record "$INDEX.record"
shardfeed-lab merge ./*.record --report valley-rejoin.json
shardfeed-lab plot-scaling benchmarks/results/*.json --output docs/images/scaling.svg
```

The two 8-core machines are last in `$HOSTS` and run the valley's relays. `cooperative` used
`--relay-hosts 23 --min-duration-s 330`; its 900 devices per machine need about 25 GB of disk.

### What limits it

| Resource, in `valley-rejoin` | Work | Time at capacity |
|---|---|--:|
| Two relay uplinks of 50 Mbit/s, to the devices | 995 MB | 80 s |
| The same, from the devices | 651 MB | 52 s |
| Backhaul to the two relays, 8 Mbit/s a link | 176 MB | 29 s on six links |
| The busier relay, with signature checks and commits | 94 CPU-seconds | 47 s on two cores |
| A device, with signature checks and commits | 1.0 CPU-second | 1 s |

The uplinks are the limit: p99 is 1.3 times their time at 8,000 devices, and 1.06 times at 1,000.

### Real loss and faults

`valley-rejoin` on 25 machines with an MTU of 1,500, and 2% loss on access and backhaul links. With real
delay and loss, the shaper still limits the rates and models the LAN.

| | Shaped delay and loss | Real delay and loss | The same with faults |
|---|--:|--:|--:|
| Catch-up p50 | 92.6 s | 93.6 s | 180 s |
| Catch-up p99 | 102.9 s | 103.0 s | 187 s |
| Join, all announcements, p99 | 5.5 s | 5.6 s | 43 s |
| Live delivery across valleys, outside faults, p50 | 0.28 s | 0.36 s | 0.36 s |
| The same, p99 | 0.78 s | 0.78 s | 0.79 s |
| Largest relay, peak RSS | 347 MiB | 347 MiB | 400 MiB |
| Unfinished devices; violations | 0; 0 | 0; 0 | 0; 0 |
| Commit | `6f3490e` | `6f3490e` | `6ad6993` |

The shaper's catch-up and join times are within 2% of the real ones, and its median live latency is a fifth
lower. That depends on BBR, which nodes select on Linux; [CUBIC is much slower under loss](transport.md).

Devices return at 10 s and join at 60 s. These are the [faults](../docs/lab.md#real-faults):

| Time | Fault |
|---|---|
| 38 to 68 s | The valley is partitioned from the others. |
| 43 to 75 s | A device host and a relay host are each paused for 30 s. |
| 78 to 88 s | One of the valley's relays loses power. |
| 90 to 129 s | The other is destroyed and replaced by an empty one, which then refills in 152 s. |

### Other shapes

These ran at `6ad6993` on one shared 32-core machine, without violations or unfinished devices.

| Change to `valley-rejoin-1k` | p99 | p99 / floor | Join, all announcements |
|---|--:|--:|--:|
| `seed=2` | 100 s | 0.30 | 8.4 s |
| A relay down for 20 s (target: 30 s more) | 95 s | 0.38 | 8.4 s |
| A fifth of the devices down for 5 s of every 15, for a minute | 90 s | 0.36 | 13.2 s |
| A fifth of the devices with a relay link | 71 s | 0.33 | 6.5 s |
| No LAN, every device with a relay link (target: 1.5) | 365 s | 1.46 | 6.8 s |

With the relay down, the devices received 0.01% more bytes, so transfers resume where they stopped.

`village-rejoin` has 150 devices. A small backlog takes several seconds however low its floor is.

| Change to `village-rejoin`, `seed=5` | p50 | p99 | Floor |
|---|--:|--:|--:|
| None | 8.4 s | 12.5 s | 11 s |
| A 10-minute outage | 5.4 s | 6.8 s | 0.3 s |
| A 3-day outage | 38 s | 56 s | 149 s |
| Ten times the traffic | 32 s | 47 s | 125 s |
| 2,400 groups of at most 8 members | 4.5 s | 7.8 s | 3.1 s |

![Catch-up and relay load at 1,000, 8,000 and 180,000 devices](../docs/images/scaling.svg)
