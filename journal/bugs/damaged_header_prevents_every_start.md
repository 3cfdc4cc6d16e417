# A flipped bit in the database header prevented every start

**Status:** fixed for the write version; open for the schema version.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** With one wrong bit in byte 18, or in bytes 60 to 63, the node did not start.

**Cause:** SQLite opens a file with an unknown write version read-only. A higher schema version is taken for that of a newer release.

**Fix:** An unknown write version starts a rebuild. A higher schema version is still refused, with a message that names it: a newer release can raise the
version without changing a table, so the two cases look the same, and a rebuild would drop what only that release reads. No data is changed.

**Test:** `damaged_store_is_kept_aside_and_refilled` in `crates/shardfeed-cli/tests/process/storage.rs`, and `tests/reproductions/open/damaged_schema_version_prevents_every_start.py`, which is expected to fail.
