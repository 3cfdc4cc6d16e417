# A device noticed late that its exclusion was lost

**Status:** open where no relay or other device holds the admin's keyring and the exclusion is older than two minutes. The device then returns at its next check.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After a restore of the admin, the user was listed, and its device stayed excluded for as long as the exclusion was old.

**Cause.** It checked only at doubling intervals.

**Fix.** The restored device gets its list of removed parties back from the keyring, and asks those whose removal it lacks to check at once. The first four checks are also 30 s apart, which covers only a rollback within two minutes. Checking every 30 s for ever was rejected as idle traffic.

**Test.** `device_learns_at_once_that_a_restore_lost_its_old_exclusion` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`. The simulation script of the same name as this file. `device_learns_without_a_relay_that_a_restore_lost_its_old_exclusion` in `disputed_exclusions.rs` is expected to fail.
