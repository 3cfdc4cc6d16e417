# A damaged commit before a small one dropped a post

**Status:** fixed.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** As in [damaged_commit_frame_drops_intact_last_commit](damaged_commit_frame_drops_intact_last_commit.md), with a last commit of one frame.

**Cause:** The write-ahead log alone does not tell a damaged commit from one that a power loss tore.

**Fix:** The [commit record](../commit-record.md) is synced before a local write is confirmed. An invalid frame within its length is damage.
Writing page 1 in every commit was rejected without a run: a sector of 4 KiB can erase both frame headers at the boundary.

**Test:** `damaged_commit_before_small_commit_drops_post.py` and `damaged_commit_before_small_commit_drops_post_without_record.py` in `tests/reproductions/fixed`.
