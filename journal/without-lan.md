# A rejoin without LAN links

## Problem

Without LAN links, every device's 1,628 entries cross a relay's uplink. The target of 1.5 times the floor leaves 120 B per entry for
signatures, protocol, joins, live traffic and idle time. Signatures alone take about 50 B.

```sh
shardfeed-lab run scenarios/valley-rejoin-1k.toml --set topology.lan_peers=0 --set topology.relay_access=1
```

The floor is 249 s. From 1ab78bd on, the runs shared a 32-core VM with builds and other runs, at load averages of about 50 to 200. They were not alternated.

| Commit | p99 | x floor | Relay bytes / content | Idle uplink | Joins: first message, all announcements |
|---|--:|--:|--:|--:|--:|
| 6578b32 | 410 s | 1.65 | 1.56 | 22 s | 61 s, 76 s |
| 87c32df | 389 s | 1.56 | 1.476 | 21 s | |
| 1ab78bd | 385.5 s | 1.547 | 1.439 | 27 s | 3.3 s, 6.1 s |
| 4510184 | 371.2 s | 1.490 | 1.430 | 15 s | 4.4 s, 14.3 s |
| 4510184, less loaded | 361.8 s | 1.452 | 1.432 | 5 s | 4.2 s, 15.7 s |

## Bytes

A temporary trace of the batch decoder counted what devices received, with compact certificates but before the later changes. The run was
killed for lack of memory with 5% of the entries left.

| Records | Count | Bytes |
|---|--:|--:|
| Content, with that of joins and live entries | 1,607,000 entries | 383 MB |
| Signatures and headers of runs | 1,237,000 | 93 MB |
| Device certificates in groups | 65,000 | 24 MB |
| Shard entries | 81,000 | 12 MB |

The certificates were unexpected. The 20 joins explain about half. The rest come with the first entry that a member's further device writes
to a group, and repeat a root entry that the receiver got with the member's first device.

| Change | Gain by itself |
|---|---|
| Seal a group's batch once, with timestamps as differences (59fb51c) | About 20 B per group entry. Sealing is deterministic, so a reader restores the signed ciphertext. |
| Compact certificates (0a1fbd9) | The traced mean is 378 B; the ordinary form has 446 B for three devices. |
| Delta announcements (6cc2398) | A certificate with its shard entry takes under 280 B in the unit test, against the traced 521 B. On 300 devices, group batches fell only from 127.1 to 125.8 MB, in a run with a stall of the machine and 4,600 more duplicates. |
| Shorter version vectors (b678cbf) | Circuit bytes other than batches fell from 8.4 to 6.5 MB. Summaries that needed a retry rose from 1,275 to 2,030 in 224,000 pulls. |

A delta announcement needs both devices' certificates to have one root entry. In the lab that is the rule, because members link their devices
before they write. A device that is linked later gets a full certificate, so real groups will gain less.

| Not built | Reason |
|---|---|
| Compressing contents | The lab's random text is Base64 and would shrink by a quarter, but it stands for incompressible data. |
| Half-aggregating signatures, 32 B less per run | The receiver could not pass on a single log. |
| A joiner lists the certificates that it holds | It would tell the source which members it knows from other groups. |
| Omitting the seal of announcements; timestamps as differences in public batches; headers packed as bits | About 1 MB each by calculation |

## Idle time

The relay's public backlog is always available and fills any gap in group traffic. In the traced run it took two thirds of the first 150 s and then
ran out, although the scheduler favours circuits 6 to 1. Afterwards each byte must first come up from a phone, so both directions are nearly full.

| Cause | Change | Result |
|---|---|---|
| What remained of a circuit's transfer after 12 KiB waited for a turn, behind every link with a public backlog. | The link is refilled after each write (1ab78bd). | In a test with 24 busy links, 60 kB took 2.9 s instead of 45.4 s. The public backlog still ran out early, so this was not the main cause. |
| Groups whose only source was the other relay came last. The uplinks lost 12 s in the last 65 s. | Such a first copy ranks with the merges (4510184). | They now run from 140 to 190 s, and the last 65 s lose about 2 s. With LAN links, the router model ends at 61 s before and after, for 1,000 and 8,000 devices. |

4510184 also has 627ebe9, with which a joiner's other devices no longer hold back repairs. It was suspected of the slower joins, but
4c7759a has it too and took 6.5 s ([joins.md](joins.md#result)).

Of the 15 s in its first run, 6 s are at the start, where devices return over 5 s and the machine was saturated. Another 3 s are during the joins.
The second run lost little except those 3 s.

Group traffic was still slow for the first 140 s of the first run. At 1ab78bd, the relays' own merges finished at a few per second in that time, with the repair budget near its minimum.
Whether the loaded machine causes that was not determined.
