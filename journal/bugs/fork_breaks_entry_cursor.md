# A fork broke an entry id as cursor

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** Once a fork had moved the cursor's entry to a branch, every request got 404.

**Cause:** Only the entries of prefixes were looked up.

**Fix:** The id of an entry on a branch continues from before the first entry that the fork removed.

**Test:** `tests/reproductions/fixed/fork_breaks_entry_cursor.py`.
