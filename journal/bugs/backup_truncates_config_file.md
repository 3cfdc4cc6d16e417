# A backup could truncate the config file

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code, as a lead.

**Symptom:** A backup into the directory of the `--config` file overwrote that file while it was still reading it.

**Cause:** The snapshot streamed its host files from open descriptors.

**Fix:** It reads them when it is taken.

**Test:** `backup_into_the_directory_of_the_config_file_keeps_that_file` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
