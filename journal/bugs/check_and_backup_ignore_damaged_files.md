# The full check and a backup ignored damaged files

**Status:** fixed.

**Found by:** reading the code at 5727263, by a model; it was a known shortfall.

**Symptom:** `storage check` passed with a damaged attachment, and `backup` copied it without a word. Nothing repaired it until a
client read it.

**Cause:** Both read only the database.

**Fix:** Both verify every attached durable file on a blocking thread, which also starts the repair. The check fails and names the
files. A backup succeeds, because the rest is worth having, and reports `damaged_file_count`. Cost: a backup reads each file
twice.

**Test:** `check_and_backup_report_a_damaged_file_and_start_its_repair` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
