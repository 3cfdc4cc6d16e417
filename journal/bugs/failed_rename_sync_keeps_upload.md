# A file stayed at its new path after a failed move

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** If the directory's fsync failed, a refused upload stayed on the disk and outside the index.

**Cause:** `persist_file` reported the error without undoing its rename.

**Fix:** It restores the source path.

**Test:** `tests/reproductions/fixed/failed_rename_sync_keeps_upload.py`.
