# A commit was dropped after a checkpoint had copied it

**Status:** fixed for data directories.

**Found by:** a lead of an independent check, in which a kill during a checkpoint and damage to the write-ahead log once lost a follow. A model reproduced the dropped commit at 0fe6f77, but not that loss.

**Symptom:** The start took the damaged last commit for an interrupted one, and so read its pages from the database beside earlier versions of the others. By reading, a page split then loses earlier rows.

**Cause:** Nothing recorded that the commit was complete.

**Fix:** The store writes [`store.commit`](damaged_commit_before_small_commit_drops_post.md) first, and then runs the checkpoint that SQLite would have run within the commit.

**Test:** `tests/reproductions/fixed/interrupted_checkpoint_drops_commit.py`.
