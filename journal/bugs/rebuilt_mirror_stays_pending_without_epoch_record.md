# A rebuilt mirror stayed pending without its record of epochs

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After damage to one row of `records`, a mirror that lacked nothing was `pending` for good.

**Cause:** Audits count epochs by that row, but members seal packages only for gaps in the stored ones, so nothing wrote the row again.

**Fix:** The start after a rebuild adds the epochs of the salvaged packages to it.

**Test:** `tests/reproductions/fixed/rebuilt_mirror_stays_pending_without_epoch_record.py`.
