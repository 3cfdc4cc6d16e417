# The store

Figures are from a shared 32-core AMD EPYC machine under heavy load; repeated runs differ by up to
70%. Commands: `cargo bench -p shardfeed-store --bench rows` and
`cargo bench -p shardfeed-node --bench queries`.

## Problem

A first sync should store 100,000 entries a second, which leaves 10 µs per entry for verification and
storage together. A phone has about 20,000 mostly empty logs, must start without loading them, and
shares a machine with 999 others in the lab. The same store has to page through 1,000,000 entries.

## Layout

- **The arrival position is the entry's primary key.** Inserts append to the table, and
  `(log, sequence)` is the only index that an import writes. A head's sequence at an old cursor is
  derived from that index, so there is no change table.
- **A log's key starts with its topic's key.** The heads of a topic are one range scan. Certificates
  are in another table, which keeps the head rows near 100 bytes.
- **The time index is written later.** In three runs, writing 100,000 entries took 498, 493 and
  523 ms, and adding them to the time index in one sorted pass took 572, 672 and 537 ms. Indexing
  during the import would therefore have used the whole budget. The backlog is capped at 120,000
  positions, because the next query has to work it off.
- **Fingerprints are cached in memory and bucketed above 256 heads.** For 20,000 heads, a full pass
  took 11 to 15 ms and rehashing one bucket 0.32 to 0.35 ms. An XOR or sum of 32-byte hashes was
  rejected unmeasured: an author who can announce a few hundred logs can solve for a collision.
- **Savepoints are lazy.** The first version (`d7db0a9`) opened a transaction for every API call,
  reads included.

A profile of the write path is flat: the SQLite interpreter has 11%, index seeks 6% and the statement
cache 4%.

`SQLITE_DEFAULT_MEMSTATUS=0` showed no gain with 16 stores writing in parallel (0.96 to 1.3 s against
0.65 to 0.68 s, while the machine's load rose), so it was left out. That was a wrong conclusion from
a noisy benchmark: a profile of a lab process, which also ran the search indexer, had about a quarter
of its time in mutexes and the scheduler. The flag is now in `.cargo/config.toml`.

## Search

This section and the next but one describe store version 1; [history.md](history.md) has the index that replaced FTS5.

The trigram tokenizer of FTS5 cannot find a Chinese word of one or two characters, and a word
segmenter needs a dictionary and misses names. The node emits its own n-grams into a contentless
FTS5 table and confirms each candidate with a substring test. Entry ids, replies and likes are terms
in the same table, which saves three indexes with random keys.

Three variants ran at the same time on 1,000,000 posts:

| Variant | Build time | Slice p50, p99 | Search p50, p99, max |
|---|---|---|---|
| 512 entries per slice (`1e83a11`) | 97 s | 27, 148 ms | 5.4, 34, 155 ms |
| 128 entries per slice (chosen) | 123 s | 10, 102 ms | 4.3, 21, 140 ms |
| 128, with FTS5 `automerge` 12 and `crisismerge` 32 (not committed) | 103 s | 8.5, 73 ms | 7.6, 40, 141 ms |

A post waits for at most one slice, so the short slice won. The slowest query was `aaaadb`: its
trigrams are all common and almost no candidate matches. Lowering the candidates per call from 10,000
to 2,500 cut the maximum to 29 ms and made 2 of 396 pages short instead of 1.

Indexing costs about 100 µs per entry. It first started 2 s after the last change, on the guess that
a catch-up has no such gaps. On a congested relay it has many, and one FTS5 function took 13% of a lab
process. A device that nobody is reading now waits 10 minutes.

## Damage

SQLite checks page structure but not content, so a flipped bit in a payload would be shown, and would
get this node disconnected for forgery. Rows therefore carry a CRC-32. A rebuild reuses the sync code:
the damaged file is a peer that exports and the new store imports with full verification. Keys cannot
come from peers, so they have a second copy in `store.keys`.

What the tests found:

| Fault | Fix |
|---|---|
| Opening wrote to a damaged file: a counter, and `PRAGMA auto_vacuum` | Check first; set the pragma only on a new file |
| Salvage lost the intact entry before a damaged one | A log of the damaged store ends at its first bad row |
| In 150 stores with 1 to 20 random overwrites, no post was wrong and 144 refilled, but 6 refused to start with a generic SQL error from the header or schema | That error counts as damage while opening; all 150 then refilled |
| A group created just before shutdown was missing from `store.keys` | Shutdown updates the file |
| On a full tmpfs, a search skipped indexing and returned an incomplete result | It fails with `disk_full` |
| A relay never fetched a newly admitted user's posts | A policy change retries refused topics |

## Reading before the index is complete

A search used to wait for the whole term index. It now scans the entries that the index lacks, and so does a lookup by
entry id. Single runs through HTTP on a dev build and a loaded machine, with 150,000 entries of 50 Chinese characters:

| First call after the entries arrived | Waiting for the index | Scanning |
|---|---|---|
| Search for a rare word | 15.3 s | 4.3 s, and 1.9 s when repeated |
| Delete an entry | 2.9 s | 28 ms |

## Detecting a restore in place

`cp -a backup/. directory` keeps the database's inode and creation time. A post before the first sync then forked the log
and hid everything written since the backup. The file identity now includes the change time of the lock file, which the
node never writes. A recursive `chown` or `chmod` therefore also starts a new generation. A file system snapshot, or
overwriting the database alone, remains undetected.

## Backup

`VACUUM INTO` would block the engine for the whole copy, and exclusive locking rules out a second
connection. In WAL mode only a checkpoint writes to the database file, so a backup suspends
checkpoints and copies the file on another thread.

## Queries and an aged store at `9b88125`

Single runs on a shared 32-core AMD EPYC virtual machine under a load average of about 100, with the
database in the operating system's page cache.

`cargo bench -p shardfeed-node --bench queries` has 1,000,000 posts and pages of 50 entries:

| Case | Result |
|---|---|
| Open the store and list the first timeline page | 16 ms |
| Timeline page | p50 0.2 ms, max 4.3 ms |
| Timeline page whose posts have 300 likes each | p50 4.5 ms, max 28 ms |
| Search page, 396 queries checked against a linear scan | p50 2.5 ms, p99 31 ms, max 42 ms |
| Building the search index | 27 s in slices of p50 12 ms, max 44 ms |
| Size | 338 MB, of which 83 MB is the search index |

`cargo bench -p shardfeed-store --bench aged -- 15000000` has a relay's store of 60,000 authors with 4 logs each. Every entry has
120 B of content and its own signature, and is written without verification. These runs used 2 KiB pages.

| Entries | 600,000 | 15,000,000 |
|---|--:|--:|
| Bytes per entry, with content and log rows | 380 | 316 |
| Opening | 24 ms | 6 ms |
| Appends to random logs, 2,000 per commit | 7,880/s | 7,850/s |
| Store reads for one rejoin with 300 follows, p50 and p99 | 31, 111 ms | 44, 85 ms |
| Resident memory, with a 256 MiB cache and what loading left allocated | 276 MB | 561 MB |

A relay's import is no slower without the AVX-512 signatures and SQLite options of `.cargo/config.toml`: 7.4-8.4 s against 7.8-8.3 s
in the `import` benchmark on four verifying threads, measured separately.
