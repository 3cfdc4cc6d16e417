# A refused upload kept a browser's disk full

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** After a file that did not fit, the disk had no free space, also after a restart, and every write got status 507.

**Cause:** `DatabaseStorage` deleted a file in one transaction with `secure_delete`, which needed as much WAL as the file was
large.

**Fix:** A removal renames the file, and then deletes 1 MiB per transaction with a checkpoint after each; a start continues it. A
reserve of 4 MiB gives it room on a full disk, and a failed checkpoint fails the write, which bounds the WAL. Costs: a flush per 2
MiB written, and no file is accepted with less than 4 MiB free. A large refused upload also restarts
the worker, because Chromium charges a file's peak size to the quota until its handle is closed.

**Test:** `tests/reproductions/fixed/refused_upload_keeps_disk_full.mjs`. `refused_upload_keeps_quota.mjs` beside it has the quota.
