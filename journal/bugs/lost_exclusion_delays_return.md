# A device noticed late that its exclusion was lost

**Status:** fixed, unless no relay holds the admin's keyring and the two devices are connected only through other nodes. The device then returns at its next check, up to 34 hours later.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After a restore of the admin, the user was listed, and its device stayed excluded for as long as the exclusion was old.

**Cause.** It checked only at doubling intervals.

**Fix.** The restored device gets its list of removed parties back from the keyring, and asks those whose removal it lacks to check at once. The first four checks are also 30 s apart, which covers only a rollback within two minutes. Checking every 30 s for ever was rejected as idle traffic. A restore restarts the admin, so an excluded device also checks 10 s after each new link to a neighbour that is not its relay. Cost: one control session per excluded group and such link, at most every 10 s.

The checks used to end after six days, so a later restore left the device excluded for good. Their interval now stops growing instead.

**Test.** `device_learns_at_once_that_a_restore_lost_its_old_exclusion` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`. The simulation script of the same name as this file. `device_learns_without_a_relay_that_a_restore_lost_its_old_exclusion` in `disputed_exclusions.rs`.
`device_behind_a_forwarder_learns_that_a_restore_lost_an_exclusion_of_a_week_ago` there covers the end of the checks, and
`device_behind_a_forwarder_learns_at_once_that_a_restore_lost_its_old_exclusion` is expected to fail.
