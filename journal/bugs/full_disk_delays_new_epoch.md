# A full disk delayed a new epoch

**Status:** fixed.

**Found by:** an independent check of the latest fixes at d3eb3b1, by a model that wrote none of the code.

**Symptom:** After an exclusion during which its disk was full, a member listed the next message 90 s or more after it had room again.

**Cause:** Its control circuits had been closed as failed, and nothing ended the retry interval.

**Fix:** As for [the dropped receipt](full_disk_drops_receipt_for_good.md).

**Test:** `tests/reproductions/fixed/full_disk_delays_new_epoch.py`.
