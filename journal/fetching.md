# How a device fetches a backlog

## Problem

A delta needed a source that remembered the requester's state among 256 checkpoints, and was refused above 512 KiB. In `valley-storm`, 61 to 91% of the requests
were refused, and `valley-150-long-outage` never finished. A live entry with a gap before it waited for its whole group. [Catch-up](../docs/protocol/catch-up.md) describes the result.

All figures are single runs on a busy machine. Those of the simulated network replay exactly.

## Naming what is missing

| Option | Result |
|---|---|
| An age, and a table from wall clock minutes to arrival positions on every holder | Written, and dropped before it was measured. A holder that has just caught up has one arrival time for its whole backlog, so it answers half an hour with six. The phones of a cut-off LAN confirm each other, so their age is zero when the relay returns. A wrong clock shortens fills. |
| A summary of the base's heads (kept) | Any holder answers exactly, and no clock decides what is sent. A device saves one base per group. It costs a round trip to the device, and ports share a fill only if their bases are equal. |

Fills keep the order of an export, newest log first, instead of the order of log ids. A log that grows between two fills then moves to the front, and does not
spoil a chunk of logs that the device holds. That was reasoned, not measured.

## A large write during concurrent removals

The script runs 100 seeds. None may miss 60 s, and at most 8 may take 45 s or more. Deltas had a mean of 32.3 s.

| Variant | Mean | 45 s or more | Of those, missed |
|---|--:|--:|--:|
| Fills, own writes uploaded in chunks of 2 KiB | | 7 | 1 |
| Uploads in chunks of 8 KiB (kept) | 33.4 s | 7 | 0 |
| That, and fills in chunks of 8 KiB | 34.0 s | 8 | 0 |
| That, and no loss reported for a chunk that does not attach | 33.6 s | 10 | 0 |
| That, and no parts | 33.4 s | 7 | 0 |
| Uploads of 8 KiB, on a router that publishes what a port has beyond the head | 33.7 s | 10 | 0 |
| There, a new epoch's channel starts from the current state (kept) | 32.8 s | 3 | 0 |
| That, without publishing confirmed writes again | 37.7 s | 21 | 1 |
| That, without publishing any write again | 58.1 s | 78 | 16 |

Forwarders recognise a passing backlog by updates of 4 KiB, so uploads of 2 KiB probably hid it. In the slow seeds, members that held the whole write got it again as a fill
from their old base after each key. The guess that exact fills make publishing again unnecessary was wrong. A missed seed counts as 99 s in a mean.

## Long histories

With fills of up to 8 MiB, a joiner of a group with 10,000 messages got them in order, and three tests of excerpts failed. A history above 512 KiB therefore still takes a circuit.

## Gaps

In a simulated return, 8 households fetch 4.8 MB of text through two relays of 10 kB/s. Four authors write nearly all of it, so the gaps are about 100 entries long.

| Option | Live entries and gap chunks, six runs |
|---|--:|
| Ask for the 24 entries after the head, up to three times | 1.1 to 2.2 MB |
| A live entry carries its whole sequence, and only a gap of up to 24 entries is requested (kept) | 0.3 to 0.5 MB |

A single entry used to carry its sequence modulo 16. That hid the gap's length, and a repeated chunk that ended with such an entry counted as lost for a receiver that was far ahead.
Live entries and the tails of chunks now cost about 2 bytes more. A live entry behind a longer gap waits for its group's parts.

## Acknowledgements between relays

A relay acknowledges updates once one of its ports has them, which on credit takes minutes. Its parent then started a repair: 737 times in the first 190 s of `valley-150-long-outage`.
A relay whose ports have offers now changes its count every 10 s, which restarts that timeout. In the simulated return, those repairs fell from 5 to 12 a run to 0 to 3.

## A long return

`a_long_return_repeats_under_a_tenth_of_its_backlog` is that simulated return. It failed with these versions, until the [later changes](long-returns.md). One copy of the text per household takes 240 s. The relays' upload limit also
covers their links to each other, which the lab shapes separately. Three seeds each:

| | Unmirrored: time; repeats and circuits | Mirrored |
|---|--:|--:|
| Fills as first written | Over 720 s; 4.9 to 6.5 MB | 660 s to over 720 s; 3.1 to 4.1 MB |
| Short gaps only, and postponed acknowledgements | Over 720 s; 5.2 to 6.9 MB | 490 to 670 s; 1.3 to 3.0 MB |
| A port that differs gets a fill before any circuit | 630 s to over 720 s; 3.6 to 5.3 MB | 530 to 680 s; 1.6 to 2.6 MB |
| An open fetch names what the LAN has brought since, with further changes to refills | 530 to 690 s; 1.9 to 4.2 MB | 475 to 505 s; 0.9 to 1.1 MB |
| A device reports at most one lost update per group and minute | 510 to 640 s; 1.9 to 3.7 MB | 475 to 505 s; 0.9 to 1.1 MB |

In one traced run, the sibling relay moved its head 32 times, probably to phones that their LAN had served before the sibling had the same entries. Fetches then stayed open for up to 20 s,
and their chunks arrived after the LAN's copy. In another, a relay sent live entries in order to ports that it had confirmed before the distant relay's backlog arrived. Each counted as a loss, and a second loss starts circuits.

## The flood

One run of `valley-flood-300`, with `run.duration_s=1000`, on a build close to 978e20b8. The host was saturated for 858 of its 1,060 s, and its disk was full for some seconds, which closed the links of 13 devices.
At the end, 40 of the 240 long backlogs were unfinished, and 25,000 of over 10 million entries were missing. With deltas, half were missing after 25 minutes.

| | p50 | p99 |
|---|--:|--:|
| Long backlogs, with the unfinished ones at the end of the run; the joint bound is 494 s | 828 s | 1,038 s |
| Their direct chats | 11 s | 473 s |
| Their chats' newest entries | 670 s | 1,031 s |
| Short backlogs | 229 s | 473 s |
| Live entries during a catch-up | 1.2 s | 876 s |

The relays sent 452 MB for a bound of 231 MB with signatures, and their uplinks were 90% busy. Live entries and gap chunks took 56 MB, and LANs of about 90 phones fetched 1.9 copies.
Half of the bytes were pulls, which have neither parts nor a newest entry first. That probably explains the late newest entries.

## The open chat

Listing a group's messages marks it as open, so no client needs another call. Its parts need no room in the claim window, and other groups continue one part at a time.
It therefore gets about half of the link. Stopping the others was not built: a stalled fetch would then hold up all groups.

## Not built

- Own writes as packed chunks. A mirror cannot import them, and a relay's compaction already packs them.
