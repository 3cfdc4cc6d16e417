# A browser's damaged file database was not rebuilt

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After one sector of `blobs.sqlite` was zeroed, every upload failed for good.

**Cause:** Only the store was rebuilt.

**Fix:** An operation that finds damage copies the readable extents to a second database, resets the first and copies them back. That
needs free space for all files but cached ones. Left: if the schema or the root page of `extents` is damaged, nothing is readable, and only peers supply the files.

**Test:** `tests/reproductions/fixed/damaged_browser_file_database_is_not_rebuilt.mjs`, and the test in
`crates/shardfeed-store/src/blobs/database_storage/salvage.rs`.
