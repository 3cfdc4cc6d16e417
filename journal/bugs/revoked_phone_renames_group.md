# A revoked phone renamed a group

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** A renaming and a restriction of posting from after the revocation stayed in force, and replaced the owner's later name.

**Cause.** A regression from the fix of `revocation_reverts_group_settings`, which forced every such operation beyond the cut-off.

**Fix.** That part of the earlier fix is undone: a renaming or a restriction of posting beyond a cut-off is void. This reopens `revocation_reverts_group_settings` for both. Comparing the operation's logical clock with the removal's passed the tests of both bugs, and was rejected because validity must not depend on a wall clock.

**Test.** `revoked_device_overrides_no_group_setting` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`.
