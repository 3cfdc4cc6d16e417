# A handover after a start on a full disk omitted files

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** The user left a group, and the only copy of a file was deleted.

**Cause:** The empty index of [full_disk_start_hides_files](full_disk_start_hides_files.md).

**Fix:** The file database opens without a write.

**Test:** `tests/reproductions/fixed/full_disk_start_skips_file_handover.mjs`.
