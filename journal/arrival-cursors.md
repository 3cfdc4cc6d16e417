# Entry ids as arrival cursors, and deletions in the arrival order

## Problem

A bot may continue `order=arrival` from the id of its last entry. A restore, a rebuild or a refetch stores entries again log by log, so the
same id then has other successors. The request does not say in which order its client read.

## Options

| Option | Result |
|---|---|
| Use the id's new position | Skipped about half of the remaining messages |
| Rewind the id until a client has evidently read it in the new order (0.4.0) | Needed three states per id, a 10-minute refill window and the author's timestamp. Each repair caused the next bug: a retry skipped, a partial reader never advanced, a reader of `next` repeated for ever. With two clients it [cannot be right](bugs/entry_cursor_skips_with_two_clients.md). |
| Refuse the id, and give each entry a `resume` value | Chosen. A read changes no cursor's meaning, and no clock is involved. |

The only reason to prefer an id was a client that processes part of a page. The entry's own `resume` serves that.

The node cannot tell an entry that is new since a restore from one that it had before. It therefore refuses the ids of all entries that were stored after a
restore or rebuild, for good. A program that knows only ids stops with an error where it could skip silently before. Ids from within the backup keep working.

An id on a fork's branch still goes back to the fork. That needs no state and ends with the next entry.

## Deletions

| Option | Result |
|---|---|
| A record among `entries` | A program for 0.4.0 would read it as a message without text |
| The tombstone's position | A tombstone can precede its target, wait for a visible limit, or arrive as a proof without its entry |
| A position at each erasure, listed under `deletions` | Chosen. One row per deleted entry. |

An entry that arrives already erased counts too, because the client may have read it before a restore. A page after an entry id lists all deletions in its range, since
such a client cannot pass a page without entries. Deletions from before store version 5 have no row.

The tests are in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
