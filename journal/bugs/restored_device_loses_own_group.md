# A restored device lost its one-member group

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A group that was created after the backup stayed `joining`.

**Cause.** Only a primary that had replaced another restarted groups.

**Fix.** A device also restarts an unshared group that it knows only from its own earlier settings, or if it is the user's only device. It first syncs
with a holder of the keyring.

**Test.** `restored_device_restarts_a_group_that_its_backup_lacks` in `crates/shardfeed-node/tests/node/identity/lost_groups.rs`.
