# A damaged index lost intact entries

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** One zeroed index page dropped all 60 unsent entries of a device.

**Cause.** The salvage read the damaged database with the ordinary queries, which use its indexes, and ignored their errors.

**Fix.** `recovery/pages.rs` decodes the rows of every page without SQLite, and `recovery/rows.rs` recognises them by columns and checksum. Each topic is exported from a scratch database and verified by an import, as before. Scanning the tables `NOT INDEXED` was rejected, because it still depends on the schema and on interior pages. The cost is one more read of the whole file.

**Test.** `unsent_entries_survive_damage_to_any_redundant_page` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
