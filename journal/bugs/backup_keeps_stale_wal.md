# A backup was combined with a stale write-ahead log

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After `store.sqlite` was deleted from an earlier backup in which a node had been killed, a new backup there succeeded and lacked 50 posts.

**Cause.** Only `store.sqlite` was checked, and SQLite replayed the remaining WAL over the new database.

**Fix.** A backup is refused beside a WAL or `store.keys` too.

**Test.** `backup_is_refused_beside_any_file_of_a_store` in `crates/shardfeed-store/tests/store/backups.rs`.
