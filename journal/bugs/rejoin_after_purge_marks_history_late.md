# A rejoin after a purge marks the history as late

**Status:** open.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** An excluded user deletes the chat and joins again by code through a stale member. Its earlier messages are marked `late` until a holder of the exclusion returns. Nothing is lost.

**Cause:** By reading: `record_own_exclusion` takes its cut-offs from logs that the purge has deleted.

**Fix:** none was tried. 3c05c93c causes it, and stays, because before it this user could not join at all.

**Test:** `tests/reproductions/open/rejoin_after_purge_marks_history_late.py`, which is expected to fail.
