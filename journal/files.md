# Files

## Problem

A file must come from any holder, over any path, without delaying text, and a group's file must not
rest on a non-member. An idle device has 40 kB an hour and a reconnect 512 bytes, so holders cannot
advertise what they have.

## Finding a holder

Only the last option was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| Flood every query | About 100 B to each of 180,000 devices. 400 requests an hour in the whole network would use up the idle budget |
| An index of holders on relays | Durable state per file and relay, with acknowledgements through phones, and nothing for a network without relays |
| A private channel per file | A holder would have to declare a channel for every file that it holds |
| Follow existing subscriptions | Chosen. A group's channel already leads to its members, and a user's inbox to that user's devices. A rate-limited broadcast covers a bare id |

## Verification and storage

- A flat list of block hashes is 1 MiB for 1 GiB, which is 8 s at 1 Mbit/s before the first byte. A tree
  with a fan-out of 1,024 needs at most 33 KiB first, and its hash blocks travel like any other block.
  `bao-tree` was not tried: it would save up to two round trips but needs a second kind of message and
  an outboard file.
- Files stay out of SQLite so that their writes are never part of the commit that acknowledges a post.
- Verifying on every read replaces a bitmap of present blocks, an fsync of the cache and a repair path.

## Results

`cargo bench -p shardfeed-cli --bench files` at 515cde6, 32 cores at a load average of 80 to 110:

| Case | Fetch, three runs | Post delay, median | Maximum |
|---|---|---|---|
| 1 GiB, public | 28.6, 18.8, 19.5 s | 21, 20, 21 ms | 319, 120, 62 ms |
| 1 GiB, private | 15.4, 16.5, 14.4 s | 20, 23, 17 ms | 36, 48, 181 ms |
| 2 MiB at 1 Mbit/s | 16.9, 16.9, 16.9 s | 163, 164, 164 ms | 208, 274, 212 ms |

The limited link runs at 99% of its rate. The slowest loopback run is 300 Mbit/s, six times a relay's
uplink, so the per-block cost was not tuned. Public files are the slower case, probably because the relay
verifies and writes each block before passing it on. Posts overtake queued blocks, but on the limited
link they still wait about as long as 20 kB takes; the cause was not isolated.

## Not built at first

Pushing small pictures to a relay at upload, and files on mirrors. Either would keep a picture available
after its author goes offline; both move bytes that nobody may ask for. Both [exist now](file-replication.md), as do
[merged requests](file-merging.md) and [prefetching by the node](file-prefetch.md).

## Prefetching and deletion

With fetching on demand only, a public picture was unavailable once its author went offline. Prefetching on every relay
would send each picture over every backhaul link, so only a relay next to the author does it. It reads the author's newest
posts on each change instead of keeping a queue, which needs no index and retries after a restart.

Deleting an entry's files by id alone would lose data, because equal files share an id and anyone can name any id. Uploads
are therefore deleted only for the user's own entries, after a scan of the user's other entries.

## Transfer times at `3f23f89`

On a 32-core AMD EPYC virtual machine under a load average of 80 to 100, a public file of 512 MiB on tmpfs
takes 1.2-1.3 s to upload through the HTTP API, and 5.8-7.4 s to fetch through a relay on loopback (three runs).
Six parallel downloads of 200 kB at 64 kbit/s and a 600 ms round trip take 154 s, against a floor of 150 s.

`cargo bench -p shardfeed-cli --bench files` also moves private files, reports memory, and times posts on the
same links meanwhile.
