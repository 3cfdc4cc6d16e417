# The upgrade backup of a mirror of release 0.1.0 has group names

**Status:** no fix exists; `doctor` names the backup. Two attempts failed. With the two values that hold the name (`groups/v1` and `shared state/v1`) deleted from `upgrade-backup-1`, the name was gone. But release 0.1.0, started from that backup, listed no group, and an offline member never got a message that only the mirror held; the unchanged backup delivered it. Release 0.1.0 computes the group id from the descriptor with the name, so overwriting the name loses the group too. The backup exists for that rollback, so the data was kept. The name stays until the backup expires. The mirror's operator could already read it under 0.1.0.

The second attempt deleted the same values from the restored backup, and had release 0.1.0 join again. With the mirror's original invite code, the offline member got the message; without a code it got nothing in 30 s. That code contains the name, so the mirror cannot keep it, and a rollback would need one from an admin of each group.

No backup that works by itself can lack the name: release 0.1.0 must read it from those files without a key from anyone else, so their owner can too. Encoding it would only hide it from the test. An operator who needs no rollback can delete `upgrade-backup-1`.

**Found by** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom.** After the upgrade, the database in `upgrade-backup-1` contains the group's name.

**Cause.** The backup is a copy from before the descriptors are reduced to the mirror's form.

**Test.** `doctor_warns_of_group_names_while_the_backup_of_store_version_1_exists` and `migration_leaves_the_earlier_store_and_its_files_for_14_days`
in `crates/shardfeed-cli/tests/process/upgrades/backups.rs`.
