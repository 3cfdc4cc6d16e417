# Refilling an empty relay

## Problem

In the 8,000-device rejoin, a relay with 3,600 device links was replaced by an empty one. Its refill took 258 s and
679 MiB. Group messages, which it only forwards, took up to 69 s, and 17 public entries broke P4.

A `wipe` of the devices' relay reproduces this in `valley-rejoin-1k.toml` without its events, with 4 valleys of one relay
and an uplink of 50 Mbit/s. 500 devices pass; 1,200 give 853 violations. The counters and the code point to these causes:

- **No limit over all sessions.** Each device session pulled 60 whole users, which is over 200 MB of responses for an input
  limit of 32 MiB that all device links share with forwarded frames. The first suspect had been the backhaul's own limit of
  16 MiB, but its 512 pulls are only about 2.4 MB.
- **Duplicates.** Those pulls locked most topics against the backhaul. When a lock's review found no progress, every
  follower uploaded the topic.
- **No useful order.** A pushed entry cannot be stored without its topic, whose pull kept its turn by popularity.
- **Memory.** Each device's 300 advertisements became pending pulls.

## Options

| Option | Outcome |
|---|---|
| Pull only from relays | Not built. An isolated relay must refill from devices, and a device may hold the only copy of an entry. |
| Limit the rate of pulls from devices | Not built. No one rate suits every disk; a limit on open pulls adapts. |
| Find what a device lacks by comparing advertised weights | Not built. A follower and a relay advertise different selections. |
| 64 permits for all device sessions, compact waiting advertisements, latest changes first, live topics ahead, 128 pulls per relay | Chosen, `2e14d01`. The parts were not timed separately. |
| 256 permits for each device's own and latest topics | Chosen, `8cad124`. No run shows a gain. At about 70 pulls a second, one round over 3,600 sessions would take 50 s, which an entry written during the relay's outage would have to wait. |
| Treat every first sync of two relays as a refill | Dropped before a commit. Two full relays would have lost the import in store order. |

The permit timeout is required: without it, 64 stalled pulls stop all uploads of backlog.

## Results

Single runs on a shared 32-core machine with a load of 25 to 70. The runs with 1,200 devices had no warm-up.

| Commit | Devices | Refill, s | Peak RSS, MiB | From devices, MB | Duplicate records | Live p99 / max, s | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| `4c7759a` | 1,200 | 138 | 364 | 187 | 733,356 | 70.9 / 83.0 | 853 |
| `2e14d01` with the dropped option | 1,200 | 113 | 226 | 29 | 156 | 5.5 / 9.0 | 0 |
| `2e14d01` | 2,000 | 115 | 280 | 34 | 67 | 11.9 / 18.4 | 0 |
| `8cad124`, beside a build | 2,000 | 130 | 287 | 46 | 1,565 | 14.0 / 19.6 | 0 |

The slow deliveries that remain were written around the restart, while devices redial and routes form. In the last two runs,
the wipe was at 8 s. Entries written from 30 s on took at most 6 s, and earlier ones up to 39 s.

The ordinary rejoin did not change beyond the noise. Six simultaneous pairs of `valley-rejoin-1k.toml`, cut to 300 devices,
3 valleys and 5 invitations, gave these p99 times in seconds:

| Commit | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| `4c7759a` | 39.9 | 37.4 | 64.2 | 44.8 | 46.6 | 39.4 |
| `8cad124` | 47.7 | 39.6 | 61.9 | 38.7 | 42.7 | 37.9 |

## What bounds it now

Each of the three backhaul links carries about 85 MB, which takes 85 s. In an 8 s profile with 2,000 devices, the storing
thread spent 50% of the process's samples in imports, 7% in commits and 3% in session logic. The lab's reading back took
another 7%, during which nothing is stored. Random-order writes are therefore not the limit, and the import was left as it is.

Limits count pulls, not bytes, because an advertisement does not give a size. Users with megabytes of history could still
fill the input limit; that was not run. Repair circuits are not limited by the permits, and brought 4 MB.
