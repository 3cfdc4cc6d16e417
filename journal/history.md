# History, budgets and the indexes

Figures are from a shared 32-core AMD EPYC virtual machine under a load average of 80 to 130. Bytes and CPU time are
reliable there; wall times are upper bounds.

## Problem

A log was shown only from its first entry and never ended. A new phone with a year of history waited 21.6 s for its
20 newest entries, a joiner 36 s for a live message behind 20,000 older ones, and a full store refused everything new.

## Ranges instead of segments

Ranges broke promise P2, and [excerpts](excerpts.md) replaced them. `f8e484f` has their last version.

The first plan split a log into segments: logs of their own, with derived ids, each committing to the one before. It was
not built. It changes every place that names a log and a sequence: heads, cut-offs, witnesses, tombstones and fork
proofs. It needs a new kind of fork proof across a boundary, and it leaves each existing log as one unbounded segment.

A run already verifies alone, given its previous hash. So a node may hold any gapless range of the one chain that ends at the
head. No signed record changes, the number of heads stays constant, and existing logs gain too. The price is that a
program sees a log start at a sequence above 1 while history is missing; `first_sequence` says so.

| Question | Chosen | Rejected, unmeasured |
|---|---|---|
| How does history flow once heads are equal? | Wanted history changes the fingerprint and lowers its weight. Sessions, the router, receipts and `synced` need no second mechanism. | A separate history pull: the router opens no circuit between equal digests, and a receipt would confirm entries that are missing. |
| What if no source has it? | The source says so and the node gives up, then retries with backoff. | Ranges in the fingerprint: two nodes with different budgets would never be equal. |
| What if the source evicted the entries after the receiver's head? | Keep the old entries and hide them until the gap is filled. | Deleting them lets a peer destroy data. Refusing the new range loses the newest entries. |
| How does eviction find the oldest entries? | It samples 256 arrival positions for a time and sweeps the logs. | An index by time costs a relay a random write per entry. |

Results: `year-of-history.toml`, one run, has the 20 newest entries on a new phone after 5.1 s, and a join of 500 members has its
first message after 2.0 s and all announcements after 4.2 s. These include the order across topics. A live message reaches a
joiner behind 20,000 older ones in 0.4 s.

What went wrong:

- Giving up at the first source's answer never reached a second source, because the router chose the same partner at each retry. A retry
  now stays open for 20 s.
- Members' names are the first entry of their message logs, so they arrived last and were never applied. That entry now goes with the newest
  ones, and the store reports older ranges to the application.
- Newest first is dearer to store: a run of 100 entries is verified twice and its last 20 are sent twice. Three runs of 100,000 entries took
  0.69 to 0.97 CPU-seconds on loopback and 1.07 to 1.20 through a proxy with a 12 ms round trip; the previous release took
  0.56 to 0.63 and 0.78 to 0.93. A link of up to 8 ms therefore keeps the order. The first limit, 4 ms, was below a loaded host's
  handshake time, and the loopback figures above still include runs that went newest first.

## The search index

FTS5 deletes from a contentless table by tombstone, so the bigrams of a deleted message stayed on disk, and leaving a group kept its
pages. Its secure deletion needs the original terms, whose key may be gone. The new index hashes one term per character to 18 bits, in chunks
of 8,192 arrivals that are rewritten whole.

| 1,000,000 posts, pages of 50 | FTS5 | Chunks |
|---|--:|--:|
| Index size | 165 MB | 83 MB |
| Store size | 474 MB | 338 MB |
| Build time | 97 s | 27 s |
| Search page p50, p99 | 4.1, 25 ms | 2.5, 31 ms |
| Timeline page p50 | 4.4 ms | 0.2 ms |
| The same with 300 likes per post | 174 ms | 4.5 ms |

The timeline has one row per entry instead of four: a list by author merges that author's logs. A lookup by id reads one row per chunk. It first
went on after its match, which made each like cost a pass over the whole index.

## Writes per live entry

A live entry changes seven pages, and both indexes were updated 2 s later: 80 to 290 kB in all. Queries now read up to 512
unindexed arrivals directly, and a device uses pages of 2 KiB: 21 kB. A relay importing 100,000 entries took a median of 0.86 CPU-seconds with 2 KiB
pages, 0.79 with 4 KiB and 0.79 with the previous release (five alternating runs), so relays keep 4 KiB. A migrated store keeps its page size.

## Migration and deletion

Version 2 rewrites no entry. A store of 150,000 entries from the previous release started in 1.9 s, listed the same entries in the same order, and
shrank from 67 to 41 MB with its new indexes. While it then deleted a group of 75,000 messages, the slowest status call took 61 ms.

The first sweeps halved the remaining excess each time, and every sweep reads all logs: evicting 156,000 of 1,590,000 entries from 240,000 logs took
64,036 slices and 219 s, and the same at 15,000,000 entries did not finish in 5 minutes. With at least 2% of the entries per sweep, and 4 KiB pages, it takes
5,535 slices and 76 s. The large store was not run again.

## Not solved

- **Long eviction slices.** In that run p99 was 76 ms, but the longest slice with its commit took 2.8 s, on a busy disk. It was not traced.
- **Bytes per entry.** With 36 Chinese characters per post, a phone stores about 250 B beyond the content; it was about 415 B. The target is 200 B.
  The entry's row takes about 75 B, of which the hash is 32, the search index about 80 B, and the two other indexes about 45 B. The rest is unused space in pages.
- **Linking and revoking a device.** In a simulated network with 40 shared groups, the other member's traffic is 189 kB the first time and 1.31 MB the
  31st. Of that, 1.07 MB is what it sends to the new device while that joins its groups, and it grows by 850 B per group and earlier device. A new
  device would have to fetch from its user's other devices, or the membership logs would need checkpoints.

## A relay's growth and pauses

A lab population of 60,000 members with a month of history did not load within the 8 minutes available, so these runs have 10,000 members with 206 entries each and 92 groups.
Their texts are Chinese messages of the NUS SMS Corpus that the compression model was not trained on, of 46 bytes on average (`content.corpus`, `content.natural_lengths=true`).

The relay's database has 580 MB and 1.86 million entries, 97% of them public. By SQLite's `dbstat`, the rows of those entries and their index take about 336 MB, or 181 B each.
The timeline index takes 53 MB, and identities and logs take the rest once.

| A year of 60,000 members, extrapolated | GB |
|---|--:|
| Those entries, times 6 and times 12.2 | 24.5 |
| The mirrored groups' messages that the run lacks, 1.3 million a month at 200 B | 3.3 |
| Identities and logs, once | 1.1 |
| **Without read marks** | **29** |
| The timeline index, if a client lists entries on the relay | 3.9 |
| Read marks, at 100 a day per member and 227 B each, from an earlier estimate | 23 |

The target of 30 GB is therefore **missed** once members share read marks through a mirror. The texts are short, and no entry names a file. Marks are still permanent entries
of the own-devices group. Last-writer registers would need a new replication rule and a migration, and were not built.

`benchmarks/history.py maintenance DIR` calls `/v1/status` every 5 ms during each kind of work. The table has the slowest call in ms, of one run each at a load average of 170 to 280
on 32 cores, so it overstates what an idle machine would take. It does not time forwarding, which runs on another thread.

| Work | 1.9 million entries, few groups | 2.1 million entries, 25,091 groups |
|---|--:|--:|
| None | 30 | 15 |
| `storage check`, of 59 and 51 s | 46 | 44 |
| The key copy, of 11 kB and 14 MB | 25 | **131** |
| The status page's calls | **125** | **473**, and 366 in another run |
| An eviction of 5.5% of the store | **314** | **342** |

Only the check meets the target of 100 ms in both. The status page's slow call is `/v1/mirrors/hosted?limit=1`, which sorts and sums all groups. The key copy scans and rewrites all values.
The eviction's pause was not traced. A mirror's quota of files was not timed.
