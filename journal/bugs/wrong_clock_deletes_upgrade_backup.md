# A wrong clock deleted the upgrade backup

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** One start with a clock that was a year ahead deleted a backup that was seconds old.

**Cause.** Its age came from one reading of the wall clock.

**Fix.** The age grows by at most one day between two checks. A device that rarely runs therefore keeps the backup for up to 14 starts.

**Test.** `tests/reproductions/fixed/wrong_clock_deletes_upgrade_backup.py`.
