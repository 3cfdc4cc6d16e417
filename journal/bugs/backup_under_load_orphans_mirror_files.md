# A backup had files that its database did not know

**Found by** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror restored from a backup under load kept photos after their deletion.

**Cause.** The files were listed after the database had been copied.

**Fix.** The snapshot lists them together with the database. A file that is deleted during the copy is only renamed until the snapshot ends.

**Test.** `backup_has_exactly_the_files_of_its_snapshot` in `crates/shardfeed-store/tests/store/backups.rs`.
