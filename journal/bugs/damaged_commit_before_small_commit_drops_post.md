# A damaged commit before a small one dropped a post

**Status:** fixed for data directories. A browser still drops both commits, and writes to new logs.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** As in [damaged_commit_frame_drops_intact_last_commit](damaged_commit_frame_drops_intact_last_commit.md), with a last commit of one frame.

**Cause:** The write-ahead log alone does not tell a damaged commit from one that a power loss tore.

**Fix:** After the fsync of each commit, `store.commit` records the salts and length of the log. An invalid frame within that length is damage, and starts a rebuild,
also in the last commit. The file is not synced, so after a power loss it may be behind, and the order of the frames decides as before. It is never ahead.
The cost is a read of 32 bytes and an unsynced write of about 22 per commit, and a rebuild where a damaged last commit was dropped.

An earlier attempt counted frames that are not in ascending order as two commits. It stays, but the script's frames are ascending. Writing page 1 in every commit was rejected
without a run: a sector of 4 KiB can erase both frame headers at the boundary.

**Test:** `tests/reproductions/fixed/damaged_commit_before_small_commit_drops_post.py`. The remainder is
`tests/reproductions/open/damaged_commit_before_small_commit_drops_post_without_record.py`, which is expected to fail.
