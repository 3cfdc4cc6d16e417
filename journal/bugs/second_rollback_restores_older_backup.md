# A second rollback restored the backup of the first upgrade

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** The command in `docs/relay.md` succeeded and restored an older state.

**Cause.** `mv DATA_DIR DATA_DIR.new` moved the directory into the existing target. Likewise, a migration kept an existing `upgrade-backup-N` instead of writing a current one.

**Fix.** The command uses a unique name, and a migration replaces an earlier backup of the same version.

**Test.** `second_upgrade_replaces_the_backup_of_the_first` in the upgrade tests, and `tests/reproductions/fixed/second_rollback_restores_older_backup.py`.
