# A node on a full disk could not be backed up

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** `backup` to another disk failed with `disk_full`.

**Cause.** A snapshot first moved the WAL into the database, which needs space.

**Fix.** If that fails, the backup gets the committed part of the WAL too.

**Test.** `tests/reproductions/fixed/full_disk_prevents_backup.py`.
