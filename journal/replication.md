# Batches, merge rules and import speed

## Bytes per entry

The relay-to-device direction bounds catch-up, and a signature, payload header and group encryption already take about
90 B of each entry. A run with its log id and previous hash adds 68 B more. The compact form adds 4 or 5 B: a tag that
holds the sequence modulo 16, a 2-byte log id prefix and the length.

Session-local log aliases were not built. They would save at most a byte over the prefix and need state per session, which
multicast frames do not have. The price of the prefix is that a failed signature no longer proves misbehaviour, so the
session repeats such a transfer in the explicit form.

## Everything is a head

Three kinds of state began as dependencies of heads and became heads, because equal fingerprints hid a difference:

- **Revocations.** A follower can hold the newest root head without the proof for a revoked device. Requiring fresh proofs
  with every head fails when the sender follows other purposes and lacks them.
- **Branches.** Membership operations on any branch count, so members must agree on the kept branches. A cap by arrival
  order does not converge. A cap by length does, because extending a branch never lowers its rank.
- **The whole root.** A relay that got only the head from a follower looked synced to the owner.

A randomized test with copied devices, revocations and interrupted transfers passed 2,000 seeds at `cc8796f`.

Two first choices were wrong. Reporting a hash mismatch for an older root head made the session drop the follower's rank
from the request, so the follower adopted the longer branch of a forked root without the ancestry proof (`cc8796f`).
Voiding every certificate of a superseded delegation unlinked honest devices after a recovery from an outdated root; now
the signer must also be revoked (`9d4ab07`).

## First sync of 20,000 logs

The target of 20,000 logs/s is missed. Each log has two signatures, 0.7 to 0.9 s of CPU in all, which four cores could do
in 0.2 s. Each also costs 11 SQL statements on the one thread that owns the store.

Import alone was timed on a machine with a load of 125 to 140 on 32 cores, three times per row. The figures are wall
seconds, and each row includes those above it.

| Change | 300 users | One user |
|---|---|---|
| Verify a batch in parallel, then store it (`97f65af`) | 1.58 to 1.80 | 2.51 to 2.75 |
| Store each chunk while later ones are verified (`a9c485c`) | 1.36 to 1.78 | 2.33 to 2.64 |
| SQLite's query planner stability guarantee (`a9c485c`) | 1.60 to 1.80 | 1.19 to 1.40 |

The last change came from finding SQLite's parser in a profile: for some topics it compiled the cached log lookup again on
every call, 25 µs instead of 2. Exporting the same logs fell from between 1.1 and 2.0 s to 0.5 s.

End to end, three alternating runs on a quiet machine compared `226f1f6` with `a5bbab1`. The latter has all three changes
and keeps timeline indexing out of the transfer (10% of the storing thread's samples; not timed alone). It also has
unrelated commits, and its runs shared the disk with other cases.

| Case | Before | After |
|---|---|---|
| 1,000 logs x 100 entries, entries/s | 126,215 (121,901 to 134,749) | 143,919 (135,526 to 160,678) |
| 20,000 logs, logs/s | 11,269 (7,176 to 12,526) | 11,929 (10,409 to 12,106) |
| 20,000 logs of one user, logs/s | 11,951 (8,851 to 13,969) | 12,603 (11,466 to 12,906) |

So for 20,000 logs there is no gain beyond the noise, and the guess that verification was the limit was wrong. In a profile
of the one-user case, the storing thread spent 56% in the import, 12% in commits and 12% rehashing the topic's heads after
each commit. Untried: inserting a new log with its first run in fewer statements, and deferring the fingerprint during a
transfer.

A call-graph profile of the receiver (`perf record --call-graph dwarf`) shows that the storing thread is the bottleneck. It
has over half of the receiver's 2.2 s of CPU, and the target allows 1 s of wall time. The sender uses 0.5 s.

| Share of the receiver's samples | 300 users | One user |
|---|--:|--:|
| Verification pool | 46% | 42% |
| Storing thread | 52% | 55% |
| Storing thread: runs | 21% | 17% |
| Storing thread: shard entries and new logs | 14% | 14% |
| Storing thread: commits | 6% | 6% |
| Storing thread: fingerprints | under 3% | 10% |

Two fixes were tried and dropped, because neither exceeded the noise; no commit holds them. The figures are medians and
ranges of five alternating transfers of the benchmark's data between two processes, without the proxy, on 4 cores of a
shared machine. Each row includes those above it.

| Change | 300 users, receiver CPU s | Wall s | One user, receiver CPU s | Wall s |
|---|---|--:|---|--:|
| None | 2.20 (2.10 to 2.39) | 1.80 | 2.17 (2.07 to 2.40) | 1.73 |
| Cache the last log key and author key: 2 statements fewer per log | 2.30 (2.07 to 2.39) | 1.77 | 2.13 (1.91 to 2.33) | 1.79 |
| A page cache of 32 MiB instead of 2 | 2.42 (2.25 to 2.49) | 1.94 | 2.13 (1.98 to 2.45) | 1.66 |

Also untried: verifying the next batch while the current one is stored.

## Recent entries on a new phone

The target is 10 s at 1 Mbit/s for the 20 newest entries of `year-of-history.toml`. No order of whole logs can meet it.
Authors' activity follows a Zipf distribution, so a recent entry tends to be in a long log. The 20 logs concerned hold 7,115
entries and 1.76 MB of content, which alone takes 14.1 s. One group log has 4,006 of those entries.

| Change, one run each | 20 newest entries, s | All entries, s |
|---|--:|--:|
| Topics in digest order (51 to 55 s in earlier runs) | 56.9 | 198.1 |
| The relay advertises missing topics newest first, and the device pulls in that order (`cc726f3`) | 43.3 | 196.2 |
| The same with 4 concurrent pulls from the relay instead of 60 (not committed) | 37.4 | 196.0 |

The limit of 4 was dropped because it costs a round trip per 4 small topics, and the rejoin scenarios were not run with it.

A trace of both variants, with the phone starting at 10 s, shows that the group now decides the result. With `cc726f3`,
five of the six public entries arrived within 4.6 s, and the one in the longest public log after 16.9 s; with 4 pulls all
arrived within 5.7 s. The first group entry arrived after 8 s and the longest log took 13 s, while older public entries
kept sharing the link.

Closing logs at a fixed length and announcing successors would bound the cost of a recent entry. It is not built.

## Bundles

Sealing each group as one frame would show a carrier the number of groups and the size of each, so groups use uniform
blocks with unlinkable tags. Sealing only under the current epoch would lock out a valley after any exclusion, and sealing
under an older one would let the excluded member in. A bundle therefore carries the current key sealed to each device.
