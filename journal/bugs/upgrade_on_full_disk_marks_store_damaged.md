# An upgrade on a full disk took the store for damaged

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** One start on a full disk moved an intact store of release 0.2.0 to `damaged/`.

**Cause.** After the migration's commit failed, the rollback queried a table that it had just removed. That error replaced `DiskFull`, and an SQL error at a start counts as damage.

**Fix.** A commit returns its own error. A start that finds the disk full releases `store.reserve` and tries once more.

**Test.** `tests/reproductions/fixed/upgrade_on_full_disk_marks_store_damaged.py`.
