# Deleting a file filled a browser's disk

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** Deleting a message with a 60 MB file took the last 25 MB, failed, and kept the file.

**Cause:** As in [refused_upload_keeps_disk_full](refused_upload_keeps_disk_full.md).

**Fix:** The same deletion in slices. `persist_file` also syncs with its own commit, so no later checkpoint can fail it after the
rename.

**Test:** `tests/reproductions/fixed/file_deletion_fills_disk.mjs`.
