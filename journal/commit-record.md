# The commit record

## Problem

SQLite takes the first invalid frame for the end of its write-ahead log. The log alone cannot tell a commit that a
power loss tore from a confirmed one that was damaged later. The first needs to be dropped, and the second salvaged.

## Options

| Option | Result |
|---|---|
| Infer it from the frames: a repeated page, then pages out of order | Each rule missed a case. Two commits whose pages ascend look like one. |
| An unsynced record of the last commit (0.4.0) | Right after a kill. A power loss reverts it, and a browser's record had no position in the log. |
| Sync the record at every commit | Not built: it doubles the syncs of a catch-up, and peers can repeat an import. |
| **Sync it if the commit has a local write or deletes a setting** | Chosen. The inference is deleted, and both hosts use one format. |

Without a valid record, an invalid frame before a commit frame counts as damage. After a power loss the record can lack the last
imports. If one of those is damaged too, the store counts as restored, and peers send it again.

A log that is cut at the end of a commit is consistent, so the record also has a number that only grows. It was the arrival position, which
a setting does not change. It is now that position plus a count of local commits without an arrival, so a post writes no further page and the format stays.

In a browser SQLite pads each commit to 4 KiB and syncs within the last padding frame. The record ends before that frame. Otherwise a
power loss could make an intact store look damaged. This follows from SQLite's source and was not run.

## Cost

A local write takes one more `fdatasync`. One client published 500 posts in turn over HTTP. The same test build ran alternately with and without a
preloaded library that skips that call, on ext4 in a virtual machine with 32 cores and a load average of 90 to 120. An idle disk was not measured.

| Six runs each | Median | p99 |
|---|--:|--:|
| Unsynced | 4.0-6.2 ms | 12.1-16.0 ms |
| Synced | 8.0-10.7 ms | 18.1-24.0 ms |

Imports pay nothing. While an author wrote 200 posts and 200 messages, the library counted these syncs (the second of two runs; the first had the same counts for the record):

| Node | Write-ahead log | Record |
|---|--:|--:|
| Author | 800 | 400 |
| Relay and mirror | 400 | 0 |
| Member and follower | 402 | 0 |

## Deleted values

A rebuild reads earlier versions of damaged pages and the key copy, and both have rows that were deleted since.

- Follows and blocks are derived from their registers, which are never deleted. That needs no record.
- The record lists the hashes of other deleted keys: of copied values until the key copy is rewritten, and of salvaged volatile ones until the log restarts.
  The flags of the block and admission lists obey the same list.
- A tombstone value for every deletion was rejected: nothing could ever remove it, and it would name an unfollowed user or a left group.
- A group's rows in `records` are not covered. They hold the progress of a handover and a mirror's copies of its file references.
