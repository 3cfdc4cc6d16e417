# A damaged schema version prevented every start

**Status:** fixed for data directories that this release has opened once. A browser still refuses such a store, and changes nothing.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** With one wrong bit in bytes 60 to 63 of the database, the node took its store for that of a newer release.

**Cause:** The version was stored once. A newer release can raise it without changing a table, so the two cases looked the same.

**Fix:** `application_id` holds a copy, which each migration and start keeps current. An unknown version beside a copy of the supported one starts a rebuild.
A rebuild would drop what only a newer release reads, so any sign of a deliberate change still refuses the store: another copy, or a header that
another version of SQLite wrote. The cost is one page at the first start.

**Test:** `tests/reproductions/fixed/damaged_schema_version_prevents_every_start.py`, `damaged_store_is_kept_aside_and_refilled` in `crates/shardfeed-cli/tests/process/storage.rs`, and
`version_that_a_newer_release_or_another_program_wrote_is_refused` in `crates/shardfeed-store/tests/store/durability.rs`.
