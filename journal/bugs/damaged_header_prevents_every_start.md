# A flipped bit in the database header prevented every start

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** With one wrong bit in byte 18, or in bytes 60 to 63, the node did not start.

**Cause:** SQLite opens a file with an unknown write version read-only. A higher schema version is taken for that of a newer release.

**Fix:** An unknown write version starts a rebuild. [The schema version](damaged_schema_version_prevents_every_start.md) has its own fix.

**Test:** `damaged_store_is_kept_aside_and_refilled` in `crates/shardfeed-cli/tests/process/storage.rs`.
