# An interrupted backup looked complete

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A backup that filled its disk had the database and a truncated file. It started as a relay, and repeating the command failed.

**Cause.** The database was written first, and the files were copied under their final names.

**Fix.** `backup.incomplete` exists until every file is durable, and the database gets its name last. No store opens beside the marker, and the next backup replaces what is there.

**Test.** `interrupted_backup_does_not_open_and_can_be_repeated` in `crates/shardfeed-store/tests/store/backups.rs`.
