# The sync session

## Problem

A phone holds about 19,000 logs, and after a 6-hour outage about 1,300 of them have changed. Naming every head would
cost more than the missing entries. The phone may also have four links that offer the same data, and must fetch it once.

## Pull instead of push from a cursor

One option had a known peer stream everything that arrived since a cursor. That was not built: the sender
cannot know what the receiver gets from others, so five peers would send five copies. A peer advertises instead, and the
receiver pulls each topic from one peer. The cursor survives as the cheapest kind of pull. The price is one round trip
and at most 18 B per changed topic (`a_known_peer_pulls_from_the_cursor`). Live entries are still pushed.

## The weight in a fingerprint

With only a hash, both ends see a mismatch and both pull, and the useless pull travels in the congested direction. The
last 4 bytes of a fingerprint therefore count logs and entries (050e10c), and only the lighter end pulls. The weight
also sizes the first IBLT prefix, and lets a responder check that a cursor pull would send nothing twice. Its gain was
calculated, not measured: 150 topics x 130 B, or 5% of a device's useful bytes.

## Describing heads

Bytes of summaries, from `cargo test -p shardfeed-sync --lib reconcile -- --show-output`. The list is calculated at 5 B
per log.

| Case | List | Rateless IBLT (ade7fd7) | Vector if shorter, else IBLT (1801b58) |
|---|--:|--:|--:|
| 450 short logs, 28 changed, 1 new | 2,250 | 770 | 175 |
| 20,000 logs, 10 changed | 100,000 | 290 | 290 |
| 20,000 logs, 100 changed | 100,000 | 3,729 | 3,729 |
| 20,000 logs, 1,000 changed | 100,000 | 30,780 | 13,358 |

Neither wins everywhere, so the requester computes both sizes. A plain version vector fails as soon as the responder has
one more log, which 2% of entries cause. Buckets with a 16-bit XOR of their ids let the responder find up to four such
logs per bucket. In valley-rejoin-1k, 1,137 of 243,454 pulls needed a further summary and 3 needed exact heads.

Bucket headers were then over half of a group's vector. Since b678cbf a bucket holds 12 to 24 logs, by the expected
difference, and carries 4 bits of its size. The 175 B above became 126 B, and the 13,358 B became 9,591 B.

Summaries are upstream for the requester, but a group's responder is usually a phone behind the same relays, so they
cross the bottleneck too.

## Results

`shardfeed-lab bench reconnect,five-peers --no-peers --runs 1` at 4127044:

| Case | Result |
|---|--:|
| Known peer, nothing changed, also after a restart | 354 B |
| Stranger, nothing changed | 11,162 B |
| Overhead per changed log, known peer | 81.9 B |
| Overhead per changed log, stranger | 100 B |
| Five peers with the same data | 1.01 x |

Only one end lists its subscriptions, and between phones it lists 10-byte tags. Full ids from both ends would have been
28 kB by calculation.

## A busy relay

A profile of a relay with 675 rejoining devices showed no hot spot: importing its own backlog 19%, commits 14%, serving
pulls 14%, sockets and the shaper 18%. A cache of encoded batches could save at most the 9% spent on exports, so it was
not built then. The number of messages grows faster than the data, so backlog advertisements between devices and relays are
batched (b05bf1c). An interval of 4 s on the device's side failed the randomised test's 4 s limit for convergence; it is
2 s.

Without LAN links, invitations took 74 s at the 99th percentile during a rejoin. Their root head and envelope queued as
backlog, so since b05bf1c they have reserved pulls and interactive priority.

## A relay with 3,600 links

`shardfeed-lab relay-load` (dc7ffe0) runs one relay's sessions and store against thousands of neighbours in one process.

| Change | Result |
|---|---|
| Responses to cursor pulls are cached, since all followers of a user lack the same entries. Advertisements and audits are keyed by slot, the topic index is a hash table, and resumed tables share their subscriptions (fc70435). | 34.6 to 22.5 CPU-seconds. No figures were kept for the four by themselves, or for memory. |
| A relay pulls its own backlog in the order of its store (a189b8e). | For 90,000 runs, commits wrote 518 MB in 3.6 s instead of 2,411 MB in 15 s. |
| A relay's WAL holds 32 MiB (a189b8e). | A third less commit time for writes that stay random |
| The batches of one message are verified together, since a user's backlog is one or two runs (b7c1611). | No figure was kept. |
| A relay pulls its most followed topics first (c3d55e4). | A valley's own members are 5% of the topics and 80% of what its devices follow. No figure was kept for the gain. |

## Cancelling a response

A slow pull loses its lock, so that a stalling peer cannot block a topic. An empty relay behind a congested uplink therefore
pulled the same history from every device, and all those transfers ran to their end: it showed every entry after 51 s and
its uplink stayed full for 140 s more ([lab.md](lab.md#rehearsing-real-faults)). Since e1a9fdf a node sends `Cancel` once
other peers have delivered the advertised weight. A unit test covers it; no figure was kept for that rehearsal afterwards.

[without-lan.md](without-lan.md) has the later changes to batches.
