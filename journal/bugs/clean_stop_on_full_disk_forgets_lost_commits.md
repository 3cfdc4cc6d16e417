# A clean stop on a full disk erased the evidence of lost commits

**Status:** fixed.

**Found by:** an independent check of the operator's tools, by a model that wrote none of the code.

**Symptom:** After a kill, a deleted write-ahead log, a start on a full disk and SIGTERM, the device forked its log, and the relay hid two confirmed posts.

**Cause:** Since c37bc0e2 a clean stop cleared the position in `store.commit`, also if the renewed incarnation in `pending_start` was never committed. The next start detected no loss.

**Fix:** `Store::clear_recorded_position` has no effect while `pending_start` is uncommitted.

**Test:** `tests/reproductions/fixed/clean_stop_on_full_disk_forgets_lost_commits.py`.
