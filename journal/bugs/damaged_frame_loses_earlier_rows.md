# A damaged frame lost rows that an earlier version of its page had

**Status:** fixed.

**Found by:** a model that zeroed each sector of a write-ahead log at 0fe6f77, while it worked on [another bug](damaged_commit_before_small_commit_drops_post.md).

**Symptom:** After a kill, one zeroed sector lost all twelve posts of an offline device, although an intact frame had ten of them. A lost frame of `logs` lost the newest post, whose row was intact.

**Cause:** A rebuild read only the last version of each page, and copied a log only up to the head in its row.

**Fix:** It also reads the versions that a damaged commit replaced, for the rows that the last one lacks. A value of the key copy is taken from them only if they are newer than that copy.
A head advances over the intact entries that follow it. Every entry is still verified. This [undid deletions](rebuild_restores_rows_that_commit_deleted.md) at first.

**Test:** `tests/reproductions/fixed/damaged_frame_loses_earlier_rows.py`.
