# A rebuilt mirror waits for a lost exclusion

**Status:** open. It is the remainder of [rebuilt_mirror_stays_active_without_syncing](rebuilt_mirror_stays_active_without_syncing.md), which has the finder, the cause and the attempts.

**Test:** `tests/reproductions/open/rebuilt_mirror_waits_for_lost_exclusion.py`, which is expected to fail.
