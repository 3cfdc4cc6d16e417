# The router at 8,000 devices

A run of 8,000 devices needs many machines, and smaller runs have no large channels. The lab's `router_model` example runs a scenario's group
traffic through the real routers on one core and a simulated clock:

```sh
git checkout aebb704  # The last commit with the example, which drove the router of that release.
cargo run --release -p shardfeed-lab --example router_model -- scenarios/valley-rejoin.toml seed=1
```

It models sessions and LANs, and omits public logs, joins, packet loss, processing delay and devices without a relay link. For the router of
4d5fa1b it gave 617 MB of batches where a real run measured 595 MB. Counts and simulated times repeat exactly. Processor times are single runs
on a 32-core VM under load averages of 80 to 120.

## Steps

Seed 1. Each row includes those above it, except the rejected one. The two uplinks need 54 to 56 s for the bytes.

| Change | Last entry | Sessions | Of those, without data | Messages at one relay | Its router's peak heap |
|---|--:|--:|--:|--:|--:|
| 4d5fa1b | 69 s | 122,994 | up to 39,159 | 1,184,585 | 56 MiB |
| A report takes constant time | 70 s | 119,817 | up to 37,250 | 1,162,245 | 53 MiB |
| Detours | 65 s | 121,907 | up to 38,394 | 1,189,784 | 54 MiB |
| The target starts the handshake | 66 s | 119,139 | up to 36,412 | 1,084,365 | 56 MiB |
| 1 + ports / 128 targets at once, not 2 + ports / 32 | 62 s | 103,210 | up to 21,289 | 1,041,787 | 47 MiB |
| 1,024 repairs per link; late answers lower the budget (2185245) | 64 s | 103,328 | up to 20,959 | 1,039,779 | 49 MiB |
| Merges first, by subscribers; rarer saves | 66 s | 103,928 | up to 21,499 | 1,044,135 | 50 MiB |
| Spreading waits for 8 s without new data | 68 s | 103,270 | up to 21,226 | 1,041,486 | 48 MiB |
| An interrupted merge blames neither port | 61 s | 101,823 | up to 20,721 | 1,031,081 | 48 MiB |
| Data from a LAN claim is not new (fc3a378) | 60 s | 98,531 | up to 18,845 | 999,935 | 47 MiB |
| Rejected: merges ignore LAN claims (aff5956) | 63 s | 95,758 | up to 16,214 | 961,861 | 48 MiB |

The count without data includes merges that were declined after their first half. The time of the last entry moves by up to 4 s with changes that
should not affect it: with islands added it was 64 s. Seed 2 went from 93 s to 87 s.

## Processor time

The router took 21.8 s at 2185245 and 11.6 to 12.6 s from fc3a378 on; earlier rows were timed by the wall clock and are not comparable. The largest
item was encoding each link's table about ten times in the first minute, because every report counted as a change worth saving. Before that,
each report scanned its channel's ports four times.

## The backhaul

The tree used one link into each relay, with 27 and 50 MB. In a real run, under 2% loss, one tree took all 57 MB through a single link for 85 s.

| Option | Result |
|---|---|
| One tree per hash range of the channels | Not built. Every tree needs its own uplink, bridge and probes. |
| A parent per channel among the neighbours nearer the root | Not built. With three links a relay has 1.5 such neighbours on average. |
| Source-routed circuits over a link-state map | Not built. The nodes on the tree would no longer see a repair's progress or its end. |
| Records follow beacons, and markers keep their position on the tree | Chosen. The busiest link carries 23 MB. |

Paths are longer than the tree's, and one relay's detours may cross the other, so the two relays receive 106 MB in all instead of 77 MB. Beacons do
not balance the links in the middle of a path: with seed 2 the busiest link went only from 41 to 32 MB.

## Wrong guesses

- **Duplicates within a village.** The batches were already within 1.6% of one copy per LAN. Circuits without data cost messages, not bytes.
- **Waiting for other relays' data before spreading** changed nothing at 8,000 devices. Without LANs, at 1,000 devices, it and the new order cut
  the pulls from 47,770 to 44,463, so it stayed.
- **Gathering always takes a few rounds.** In a channel of 930 ports, 80 digests were still 85 after 17 s: LAN claims spread each partial merge
  and so made new ones. Exempting merges from claims ended that, but cost 3.7% more batch bytes with seed 1 and about 8% with seed 2.
- **1 + ports / 48 targets** did not shorten the tail, and added 8% more sessions.

## Left

The last entries of seed 2 belong to one remote group with a backlog of about 900 kB and 19 devices. Its circuits have a window of 64 KiB and
share the uplink with a thousand others.
