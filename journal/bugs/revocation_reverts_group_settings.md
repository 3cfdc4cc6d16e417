# A revocation reverted a group's settings

**Status:** the name and the restriction of posting are still reverted, which no rule can avoid. They are now listed as late, and the user can keep them.

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A reset link worked again, and the name and the restriction of posting were undone.

**Cause.** Beyond a cut-off, only exclusions, demotions and hiding stayed in force.

**Fix.** Link resets and closed requests stay in force too. Operations of earlier releases keep their meaning. Keeping renamings and restrictions was undone, because it also kept a thief's (`revoked_phone_renames_group`).

A void renaming or restriction is listed on the user's devices as `group_name` or `posting_restriction`. Either decision appends a valid operation that follows it.

**Why they cannot stay by themselves.** In this bug and in `revoked_phone_renames_group`, the phone's operation is concurrent with the revocation, and a member
applies it before the revocation arrives. The operation graphs and the orders of arrival are equal. Only the wall clocks differ, and the phone's holder sets its clock.

**Test.** `link_reset_by_a_lost_device_outlasts_its_revocation` and `settings_by_a_lost_device_await_the_decision_of_its_user` in
`crates/shardfeed-node/tests/node/groups/stale_revocations.rs`. `settings_by_a_lost_device_outlast_its_revocation` is expected to fail.
