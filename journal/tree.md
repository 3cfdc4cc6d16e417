# The metafeed tree

## Problem

Scuttlebutt's group layout ([ssb-meta-feeds-group-spec](https://github.com/ssbc/ssb-meta-feeds-group-spec)) has a joiner
replicate each member's root, version feed and shard to find one leaf. Our targets rule out both the round trips and the
bytes:

- Joining a 500-member group may take 450 kB, so a member's proof gets about 430 B.
- A root of 5,000 entries may cost a follower 4 KiB more than a fresh one.
- Catch-up allows under 95 B per entry above the content, of which the signature takes 64.

## Options

Only the chosen options were built. Figures marked "calculated" were not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Who signs shard entries | A key per shard, certified by the device: 96 B more per member (calculated) | The device key. The generation is part of every signed entry and needs no certificate. |
| Linking metafeed entries | A previous hash beside the Merkle mountain range: 32 B more per entry (calculated) | The range alone. With peaks folded from the right, an inclusion path's left siblings are the prefix's peaks, so one path also proves consistency. |
| Revocations for followers | The list of revocations: over 80 kB for 2,500 device ids (calculated) | A Merkle table in each root entry |
| Shape of that table | A list in link order: it cannot prove absence and admits two rows for one device | A crit-bit trie keyed by device id, for 1 B more per level |
| First root entry | The general encoding: 97 B more, plus a 67 B proof (calculated) | Leave out the two roots, the operation tag, the repeated device id and the proof. |
| Sealing | A random nonce: 28 B | SIV: 16 B, and safe when a forked writer repeats a position |
| Logical clock | A counter beside the timestamp: 2 to 3 B in a busy group (calculated) | An offset from the timestamp that shares a byte with the kind; the header has 7 B. |

## Results

`cargo test -p shardfeed-core --test tree size -- --nocapture`:

| Record | Bytes |
|---|---|
| Certificate and sealed announcement of a one-device member | 354 as a shard's first entry, 386 later |
| Mean certificate with 1, 3, 5,000 and 50,000 devices | 227, 446, 808, 919 |

A member with three devices is above the 430 B budget: the certificate alone has 446 B.

`cargo test -p shardfeed-node --test node long_root -- --include-ignored --nocapture` counts the bytes in both directions
while a new follower fetches one post from a relay, on the simulated network at commit `19bc5dd`:

| Root entries | Bytes | Above a fresh root |
|---|---|---|
| 1 | 2,786 | |
| 500, alternating link and revoke | 3,484 | 698 |
| 5,000 live devices | 4,973 | 2,187 |
| 50,000 live devices | 5,239 | 2,453 |

## What was wrong

The first limits (`e0cdad4`) allowed 256 KiB payloads and 32,768 cut-offs. Neither fits a 256 KiB message, and a
certificate for a revocation holds the cut-offs twice. They are now 128 KiB and 3,000. Revoking a device with more
non-empty public logs hides the newer ones. Refusing the revocation instead would let a thief prevent it by opening logs.
A Merkle tree of cut-offs would lift the limit and was not built.

## Root forks between followers

Release 0.1.0 sent a head's predecessors only for roots of up to 33 entries. With a longer root, a follower that got a later head
from another follower dropped its own unchecked, and with it possibly the only evidence of a fork.

| Option | Cost for a root of 5,000 entries | Outcome |
|---|---|---|
| Followers hold every hash | 160 kB (calculated) | 40 times the budget |
| Refuse a head without a proof | None | A revocation could not pass between followers, against P4 |
| The last 32 hashes and the peaks before them | 1,216 B (calculated) | Chosen. It decides heads up to 32 entries apart. |
| Keep an unchecked head as a replicated marker | One root entry per occurrence | Chosen for the rest. Any holder of the whole root decides. |

Two followers cannot do better alone: the earlier head lies inside a peak of the later one, and neither has the path.
With both changes a new follower of that root exchanges 6,255 B, against 2,786 B for a root of one entry
(`long_root_costs_a_new_follower_at_most_4_kib_more`). A peer can replay genuine root entries as displaced heads, at most one per rank.
Capping their number was rejected, because the same replay could then evict the evidence.

Both rules have changed since: followers [keep more hashes](bugs/distant_root_fork_is_not_flagged.md), and an unchecked head
[no longer replicates](bugs/stale_followers_inflate_root_download.md).
