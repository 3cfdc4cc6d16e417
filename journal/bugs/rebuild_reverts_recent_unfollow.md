# A rebuild reverted a recent unfollow

**Status:** fixed.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** After a kill and a zeroed sector in a superseded frame, an unfollow and an unblock of the last 12 s were undone.

**Cause:** The key copy supplied every value that the pages lacked.

**Fix:** A key within the range of an intact leaf page that is newer than the copy counts as deleted. One between two pages cannot be told from a lost row, and is kept.

**Test:** `tests/reproductions/fixed/rebuild_reverts_recent_unfollow.py`.
