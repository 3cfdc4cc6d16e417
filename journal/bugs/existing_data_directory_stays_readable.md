# An existing data directory stayed readable by others

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A backup restored into a directory of mode 0755 kept that mode, with the database at 0644.

**Cause.** The mode was set only on creation.

**Fix.** Every start removes other users' permissions from the directory, the database, the WAL and `store.keys`. Where the file system refuses that, it logs a warning.

**Test.** `start_makes_an_existing_data_directory_private` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
