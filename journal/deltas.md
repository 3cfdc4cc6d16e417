# Updates and shared deltas in place of one circuit per member

[Fills](labelled-chunks.md) have since replaced deltas.

At aebb704 a relay repaired each returning member of a group over a circuit of its own. It waited for digests to settle, admitted circuits by a byte
budget, and moved records over detours. Short outages were bound by those timers, and the 8,000-device rejoin sent 651 MB up from the devices.
[forwarding.md](forwarding.md), [repair-admission.md](repair-admission.md) and [joins.md](joins.md) describe that code.

Every figure is one run on 8-core virtual machines: four for up to 1,000 devices, sixteen for 8,000. Other commits lie between the rows, so no
row isolates one change.

## Options

| Option | Outcome |
|---|---|
| Multicast every backlog at once | Not built. It bypasses the sharing on a LAN. |
| The relay compares summaries of heads | Not built. It would learn log ids. |
| Reports carry a base and an update count; one member exports a delta per base | Chosen. The count replaces the settling time. |
| Challenge a port whose digest moves without an update | Not built. Its digest becomes the head, and the others get deltas. |
| Reserve a partner for each repair | Removed. Stalling joiners held the reservations; rounds with more partners replace them. |

## Short outages

| Build | short-outage | No LAN | morning-return | thin-links |
|---|--:|--:|--:|--:|
| aebb704, on other machines | 16 s | 28 s | 10 s | 59 s |
| First version | 9.1 s | 7.6 s | 9.6 s | 28.8 s |
| Without the faults below | 4.2 s | 3.3 s | | 13.9 s |
| Confirmation waits for a backlog in flight (removed) | 18.1 s | | 18.2 s | |
| Gathering before offers, first copies first | 4.4 s, 4.8 s | | 5.7 s | 13.9 s |

The first version recorded a founder's base as known, saved all checkpoints at once, and moved its base after a tiny part of a backlog.

## Saturated uplinks

A rejoin that lasts longer than the 60 s for which a forwarder may hold data loses its deltas midway. That caused two congestion collapses.

| Build | Scenario | Result |
|---|---|---|
| aebb704 | 8,000 | p99 107.0 s; 346 MiB and 118 CPU-seconds on a relay; joins 7.4 s |
| 1859904 | 8,000 | p99 149.9 s; 1,503 MB from the relays; 882,000 circuit ends |
| With gathering | 8,000 | Stalled with 5 million entries missing; about 14,000 losses on backhaul ports |
| A relay's loss gets a second delta; one port is served first | 8,000 | p50 104.0 s, p99 148.8 s; 1,271 MB; 277,000 circuit ends |
| The same | 1,000, no LAN | The rate fell from 4,500 to 600 entries/s; stopped at 460 s with 471,000 missing |
| Also a claim's wait ends sooner on an idle link | 8,000 | About 222 s, with the uplinks half idle and 618,000 circuit ends |
| Also a saturated relay runs two repairs per link | 8,000 | p50 96.5 s, p99 114.8 s; 1,160 MB; 501 MiB and 143 CPU-seconds |
| The same | 1,000 | p99 83.9 s; 130 MB |
| The same | 1,000, no LAN | p99 571 s, against 365 s at aebb704. The uplink from the devices was full, with 326,000 duplicate records and 10,000 circuit timeouts. |
| The same without the change to the claim's wait | 8,000 | p99 131.3 s; 1,393 MB; 639 MiB |
| The same without that change | 1,000 | p99 92.4 s; 156 MB |
| Without it, and with `Held` sent once per parent | 8,000 | p99 122.0 s; 1,097 MB; 537 MiB; the slowest join took 111 s |
| The same | 1,000 | p99 92.0 s |
| 1,024 open circuits also count as saturation (removed) | 1,000, no LAN | No gain after 497 s |

Without a LAN a device gets 1.5 kB/s, so a large group's delta cannot arrive before it expires, and the port is repaired. The partner's link was
backlogged too, so each round seemed stalled and the next had four times as many circuits. Rounds now wait for a backlogged link, and a saturated relay
runs two repairs per link.

## Joins

Half of the joins during a rejoin ended only with the rejoin, after 33 s. A sync with the user's other device, which was just as empty, had ended their
urgency. After the fix, 19 of 20 took at most 7.6 s in one run and 18 of 20 in another. The others took 20 to 46 s and were not traced.

## What remains

- About 30% of the records in deltas are duplicates. A likely cause: a device that got a backlog over its LAN and then a preview has a digest that the relay does not know, and is offered the whole delta again.
- All deltas are requested in the first seconds, and those that wait for 60 s are uploaded again. Requesting them at the rate of delivery was not tried.
- The relay uses 20 to 50% more processor time and 45 to 85% more memory than aebb704 at 3,600 links. Its profile is flat.
