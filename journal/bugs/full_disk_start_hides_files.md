# A start on a full disk hid all files of a browser device

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** The device answered 404 for its own files until the next start, and did not delete those of deleted posts.

**Cause:** `PRAGMA auto_vacuum` wrote at every open, so listing the files failed, and the index stayed empty.

**Fix:** The pragma is set only on a new database.

**Test:** `tests/reproductions/fixed/full_disk_start_hides_files.mjs`.
