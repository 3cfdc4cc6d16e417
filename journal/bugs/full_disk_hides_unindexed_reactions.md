# Threads and notifications were incomplete on a full disk

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code, as a lead.

**Symptom:** Replies and likes that had arrived before the disk filled were missing from threads, counts and notifications.

**Cause:** A query read only the newest 512 entries that the term index lacked, and notifications came only from indexing, which
needs space.

**Fix:** On a full disk, a query scans the whole backlog once and keeps its relations and notifications in memory. Cost: the first
query takes time in proportion to the backlog.

**Test:** `unindexed_reactions_are_listed_on_a_full_disk` in `crates/shardfeed-node/tests/node/social/threads.rs`.
