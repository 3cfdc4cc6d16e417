# Sleeping phones

In `sleeping-phones`, each member is online for 10 s in every 5 minutes. The targets are a wake p99 of 3 s, no missed wake, and 10 kB of
overhead per wake. Every figure is a single run with seed 1 on 4-core machines, of a release build with added diagnostic logging.

The *small* scenario runs on one machine and has 310 wakes. Its backlogs are about a third of the full scenario's:

```sh
shardfeed-lab run scenarios/sleeping-phones.toml --set population.members=8200 --set population.valleys=3 \
  --set population.groups=1230 --set online.devices=300 --set events.0.asleep_s=110 --set events.0.duration_s=140 \
  --set run.duration_s=160 --set run.lead_time_s=10
```

| Small scenario | p50 | p99 | Missed | Overhead |
|---|--:|--:|--:|--:|
| Silence detection only (`silent = true`) | 0.96 s | 5.8 s | 0 | 8.6 kB |
| With `suspend` | 0.80 s | 3.0 s | 0 | 10.1 kB |
| With `suspend` and the repair of a lost head | 0.77 s | 1.2 s | 0 | 9.0 kB |
| The same without claims below 2 KiB (not kept) | 0.75 s | 1.2 s | 0 | 7.1 kB |
| `silent = true` with the repair of a lost head | 0.89 s | 7.8 s | 0 | 8.9 kB |

The p99 of 310 wakes is about one member's wake, so it is not known whether the repair slows silent wakes.

## Suspend

`suspend` waits for receipts, not for the link's acknowledgements, because a relay that only forwards stores nothing. A device with a
message that nobody can take therefore uses its whole timeout, which the app chooses. All links close in one step, since closing them one by one
would move the declarations to the remaining ones. The lab calls it 1 s before the links fail, so a wake gets no extra time.

The browser does not suspend. A hidden tab runs for minutes on Android and indefinitely on a desktop, where suspending would stop uploads, and
a `freeze` handler cannot wait for the worker.

## A forwarder that loses its head

With `suspend`, the slow wakes of the small scenario took 3.0 to 3.5 s, and another member of the group had been awake at their start. The trace of one:

| Time | Event |
|--:|---|
| 0.6 s | The phone reports an old state. Its relay gets the delta from the only other port, and offers it. |
| 0.8 s | That port closes. No port has a version, so the phone becomes the founder, is told `InStep`, and the delta is dropped. The relay reports the old digest. |
| 2.3 s | The parent assumes that replicas only grow, and makes the old digest the head. Its delta request is refused, so it repairs a port that was current. |
| 3.4 s | That circuit happens to serve the phone. |

The relay now inverts its loss bit with that report, and its parent repairs it at once. A round whose partner closes its link is also repeated
without the pause of 1.5 s. Both were measured together; the router's test fails without the first and passes without the second.
Not tried: keeping the complete delta, which would save the circuit.

## Overhead

Bytes received per wake in the first full run, of which 17.0 kB were overhead:

| Source | Part | kB |
|---|---|--:|
| Relay | Pulls 7.2, deltas 2.9, pushes 1.1, repeats 0.6, control and circuits 0.5 | 12.4 |
| LAN | Batches in claim replies | 13.3 |
| LAN | Batches in sessions | 9.6 |
| LAN | The rest: claim signals, reply headers, advertisements | 7.0 |
| Both | Handshakes, framing and files | 3.1 |

Control messages on the LAN and framing alone use up the target. A member's three devices wake together and claim dozens of topics
of a few hundred bytes each. Without claims below 2 KiB, the small scenario saved 1.9 kB per wake but took 6.9 kB from the relay instead of
4.4 kB. That was not kept, because its cost in a mass return was not measured.

A later log of every frame, with 240 devices that sleep for 110 s and 2.5 times the traffic, split 25 kB of overhead. No single part would reach the target.

| Part | kB per wake |
|---|--:|
| Live entries pushed by the member's other devices, besides 8.1 kB from the relay | 6.2 |
| Claim replies that the phone only forwards, and reply headers | 4.8 |
| Group entries in claim replies that the phone already had | 2.4 |
| Advertisements, reports and claim signals | About 2.3 |
| The rest, not itemized: handshakes, framing, seals, entry headers and other repeats | About 10 |

## Expired claims

A run of 300 devices that sleep for 190 s reproduced the full run's p99, and the 13 claims that timed out during its wakes had one cause.
A phone removed expired claims only when a claim signal arrived. On waking it first announced them to its new parent, which kept them for
another 180 s. While the tree formed, these entries pointed at each other, so a claim got `Busy` and no reply. Two stale generations cost 6 s.

| | p50 | p99 | Claims that timed out during wakes | Overhead |
|---|--:|--:|--:|--:|
| Before | 0.9 s | 7.0 s | 13 | 21.7 kB |
| Expired claims are removed before a change of parent | 0.9 s | 1.4 s | 0 | 21.4 kB |

Both runs also grew the claim window on `Busy` ([lan-sharing.md](lan-sharing.md#a-window-that-grows-on-busy)). Shorter sleeps had hidden the fault, because their claims had not expired.

```sh
shardfeed-lab run scenarios/sleeping-phones.toml --set topology.relay_valleys=4 --set run.lead_time_s=10 --set online.devices=300 \
  --set events.0.asleep_s=190 --set events.0.duration_s=290 --set run.duration_s=305 --set traffic.entries_per_member_hour=7.5
```

## Full runs

| Run | p50 | p99 | Missed | Overhead |
|---|--:|--:|--:|--:|
| `suspend` only; 44 relays on one machine | 1.8 s | 100 s | 53 of 1,162 | 17.0 kB |
| With the repair and an indexed history; relays on two machines | 1.5 s | 7.0 s | 0 of 1,162 | 18.6 kB |
| With the repair; `mirror_share=0`, 8 relays, 400 s of sleep, one machine | 1.3 s | 3.8 s | 0 of 751 | 14.0 kB |
| `fbb1203`; 8 relays, 12 cores shared with the next run | 0.9 s | 1.7 s | 0 of 1,162 | 21.6 kB |
| The same with `mirror_share=0` | 1.1 s | 2.2 s | 0 of 1,162 | 19.5 kB |

All misses of the first run came after 505 s. The indexer's delay ends ten minutes after a node starts, and the devices' host was saturated
for 49 s, presumably because they all indexed their preloaded history at once. The lab now indexes a sleeper's history during set-up.

In the second run, 136 wakes took over 3 s. They were not traced. The late entries of the slowest mostly arrive 3.5 to 4.5 s after the wake, which would fit
a claim's wait of 3 s. In the third run, 11 deliveries in five groups took 64 to 65 s after all devices returned at the end of the sleep,
which breaks P4. Its host was saturated for 45 s, and the cause was not traced.
