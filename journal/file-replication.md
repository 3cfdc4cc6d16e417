# Who keeps a file

## Problem

Files ran as tokio tasks beside the engine, so neither the simulated network nor a browser could run
them, and five faults had gone unseen. A relay fetched only the files of the 32 newest posts, into a cache
that other readers could flush. A new device got no files. Files outlived their entries. Six downloads at
64 kbit/s all timed out. A relay that held only a file's header answered 200 and then hung for 65 s.

## Options for replication

| Option | Why not, or why |
|---|---|
| The relay scans all posts and pulls | It cannot tell the author that it has finished, so `stored_elsewhere` stays a guess. A mirror cannot read the ids at all |
| Every member prefetches | 267 copies of each photo over the access links |
| The author asks for a keeper and retries until it has a confirmation (chosen) | One mechanism serves relays, mirrors and lone members. The request names the entry, so the keeper can check it, charge its author and delete the copy with it |

Only the last was built.

A mirror's copy is the stored form XORed with a keystream, so requests, offsets and resumption are those
of any file. A separate hash tree over the ciphertext would let the mirror verify blocks, but readers could
not derive its id from the message, and released messages have no field for it. The keystream depends on
the epoch's read key: with the blob id alone, a mirror could confirm a guessed file.

## The reference index

Decrypting every arriving entry to look for attachments would tax each catch-up. The user's own entries are
scanned in their transaction; the rest are scanned in the background, and only on a node that holds a file.
A deletion waits for both scans, because an unscanned entry may name the same file.

## Slow links

Simulated link with a 600 ms round trip, files of 200 kB, time against the bandwidth floor:

| Change | 6 files, 16 kbit/s |
|---|---|
| One window per link; a timeout pauses while earlier requests are answered | 836 s against 600 s |
| The window grows only on full blocks | Within 15% of the floor, as are 6 and 40 files at 64 kbit/s |

The first version counted the quick answers for 41-byte headers as evidence of a fast link. The window
reached 14 blocks, or 230 s, routes expired at the relay with their responses still queued, and those
blocks were fetched again.

## Cost of the move into the engine

A public file of 512 MiB through a relay on loopback, release 0.1.0 and the new code alternately, three runs each on a
loaded machine: the fetch took 7.3-9.0 s and 5.8-7.4 s, the upload 1.0 s and 1.2-1.3 s. An upload now opens its file for each
block, because the storage interface has no handles.

A relay first refused files once other users' took half of its budget. That would have ended all photo storage within
weeks, so it now evicts the least recently used.
