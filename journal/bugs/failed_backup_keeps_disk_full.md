# A failed backup kept the disk full

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** A backup to the node's own disk ran out of space and left `store.sqlite.partial`, so the node refused every write.

**Cause.** `extract_backup` removed nothing after an error.

**Fix.** It deletes the files that it created, and keeps `backup.incomplete`.

**Test.** `tests/reproductions/fixed/failed_backup_keeps_disk_full.py`.
