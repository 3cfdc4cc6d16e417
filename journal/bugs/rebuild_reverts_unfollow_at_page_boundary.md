# A rebuild reverts an unfollow at a page boundary

**Status:** open.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** After a kill and a zeroed sector in the write-ahead log, 4 to 8 of 30 unfollows of the last 12 s are undone.

**Cause:** A key between two leaf pages cannot be told from a lost row, so the key copy supplies it.

**Fix:** [The fix for keys within a page](rebuild_reverts_recent_unfollow.md) leaves these. Following the interior pages was not tried.

**Test:** `tests/reproductions/open/rebuild_reverts_unfollow_at_page_boundary.py`, which is expected to fail.
