# Full and restored mirrors

## Problem

A mirror's quota only grew. At the quota the mirror dropped messages without announcing a refusal, so the router still took its link
sessions to cover the group, and two members who were both online got nothing. A mirror that lost a group got it back only if someone
listed the members, and never its files. It also took a request's group id on trust.

Figures are single runs of the development profile on a shared 32-core machine at a load average of 20 to 60.

## A full mirror

| Question | Option | Outcome |
|---|---|---|
| Counting | Measure the group after each deletion | Not built. A year of an average group is about 55,000 rows. |
| | The store counts each row as it is written or freed (chosen) | A test compares the count with a new measurement. |
| Charging a file | When its upload starts | Dropped. A request that never completes would evict real files. |
| | When it is durable (chosen) | Uploads in progress count only against the store's budget. |
| Age of a file | The message's clock | Not built. One wrong clock would pin a group's files. |
| | The entry's arrival on the mirror (chosen) | After a refill it is only roughly the order of writing. |
| Deletions | Accept runs of tombstones | Not enough: a log is a prefix, so a tombstone behind a refused message never arrives, and the author could never free space. |
| | Those, and proofs for all later tombstones (chosen) | Each pull repeats the proofs. A member that already has the target gets such a deletion only from another member. |
| Forwarding | Leave the channel | Not built. Members behind other relays could not fetch what the mirror holds. |
| | Stay, and report each refused update as lost | Messages arrive in 0.1 s of simulated time, but every third cost a member 88 circuits and 18 kB. |
| | The same, without a vote for the head and without growing repair rounds (chosen) | At most 2 circuits and 1.3 kB |

## Noticing a loss

| Option | Outcome |
|---|---|
| Ask at each connection | Not built. It costs a circuit per mirror and wake. |
| Compare the store's incarnation | Only as a second sign. It misses a restored disk image and a lost file directory. |
| A random id per start, which relays pass on (chosen) | 7 bytes per relay and wake. A restart of the mirror costs each device one circuit. |

Every member now asks, which the old service could not carry: members declared its channel and waited for a repair. Of 100 members behind
another relay, about 60 were still being served more than a minute later, and each member on the mirror's own relay got two circuits. With circuits that are
routed to the only declarer, all 100 had one circuit within 4.5 s of the restart, most of which is the deliberate delay.

The first version offered declined files again whenever an eighth of the quota was free, which looped on a larger file. The answer now gives the free bytes.

## Keys after a stale exclusion

The test with 40 members had the admin online while they joined. With no overlap at all, the admin seals the new epoch before it
has heard of them, and they cannot read. The mirror now reports the devices that lack an envelope, one partition at a time, and the admin
seals that partition again. 1,000 members pass.

The first version checked all partitions in each of the 16 rounds. The lab's mirrors had no packages at all, so 20 devices resealed every group, and a relay spent
90 CPU-seconds and missed P4. It now stops at the first gap, and the lab marks its mirrors as complete; with only the latter the run took 1.6 CPU-seconds.

## One upload of a large group's keys

After an exclusion from a group of 5,000, the admin's packages need about 8 s at 1 Mbit/s. The other members learn the epoch meanwhile, find the mirror without it,
and each seals all 16 partitions. Having sealed, each then also closes the gaps in its audits.

| Option | Outcome |
|---|---|
| A member that did not start the epoch fails its session for a while | Not built. Each attempt costs it the mirror's 256 certificates, about 100 kB, and the router's retries pause for up to 40 s. |
| It withholds the key | Not built. The digests would stay different after a successful session. |
| The mirror postpones its answer while another upload runs (chosen) | Nothing fails, and the later `Hello` shows the epoch as held. The first peer has only proved an earlier key, so the wait is bounded and cannot be renewed for 60 s. |

One run each of a scenario with one mirrored group of 5,000 members, 31 running devices at 1 Mbit/s and one `exclude` event, at a load average of 150 to 250:

| | Before | After |
|---|--:|--:|
| Circuit bytes that the mirror received; sent | 10.9 MB; 12.0 MB | 1.9 MB; 2.2 MB |
| Audit answers that named a gap or were otherwise inconclusive | 82 | 16, one per partition |
| `device_wire_bytes` | 409 kB | 77 kB |
| Live p99 | 8.0 s | 6.1 s |
| The mirror's processor time | 7.0 s | 2.8 s |

The target is one sealing per partition and under 200 kB for any other device. The lab reports no maximum by device, and two cases miss it:

- The admin seals each partition a second time, for the devices without a log that only the mirror knows.
- A device of the excluded user that hands over to the mirror seals all partitions, whatever the mirror holds (`handover/sender.rs`).

## Many new groups

100 devices create 300 groups each, on four cores that they share with the relay.

| Change | Result |
|---|---|
| None | The rate fell from 120 to 20 groups/s, with 9,000 stored after 150 s and 489 MiB. Circuit bookkeeping led the profile. |
| 128 joins at a time; a repeated request changes nothing | 27,300 stored after 370 s, with 320 MiB. Scans of every session's slots took 7% of the profile, and now go through a Bloom filter. |
| The same with the filter, the first key check and the rewritten router, in `shardfeed-lab bench` with all devices at once | 97% stored after 1,070 s and 792 CPU-seconds on the relay; then one device saw no progress for 180 s. SQLite reads led a 6 s profile. That was a development build on an overloaded machine; [mirrors.md](mirrors.md) has the release builds. |

## Left open

- A join ran two control sessions, one from the link session and one from the router: [fixed](bugs/lan_pair_runs_two_control_sessions.md).
- An id from before release 0.3.0 is a keyed hash of the name. Proving it would reveal the name and the control secret, so those ids stay unverified.
