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

## Recent entries on a new phone

The 20 newest entries of `year-of-history.toml` take 51 to 55 s at 1 Mbit/s, against a target of 10 s. Sending the most
recently active logs first does not suffice, because each must arrive from its start and active logs are long. Closing logs
at a fixed length and announcing successors would bound that cost. It is not built.

## Bundles

Sealing each group as one frame would show a carrier the number of groups and the size of each, so groups use uniform
blocks with unlinkable tags. Sealing only under the current epoch would lock out a valley after any exclusion, and sealing
under an older one would let the excluded member in. A bundle therefore carries the current key sealed to each device.
