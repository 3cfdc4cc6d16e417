# A revocation reverted a group's settings

**Status:** fixed if the lost device reached a relay of its user between the change and the revocation. Otherwise no fix exists: the name and the restriction of posting are
reverted, the chat says so, and the user can keep them.

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A reset link worked again, and the name and the restriction of posting were undone.

**Cause.** Beyond a cut-off, only exclusions, demotions and hiding stayed in force.

**Fix.** Link resets and closed requests stay in force too. Operations of earlier releases keep their meaning. Keeping renamings and restrictions was undone, because it also kept a thief's (`revoked_phone_renames_group`).

The primary now repeats a void renaming or restriction whose announced head it held at the revocation, or that a relay held by then
([revoked_phone_changes_settings](revoked_phone_changes_settings.md)), unless a valid change is later or concurrent. Members see the previous value until the primary has
the void operation. Naming the announced head as a cut-off was rejected: a thief could announce a high sequence and keep its rights.

Any other void renaming or restriction is listed on the user's devices as `group_name` or `posting_restriction`. Either decision appends a valid operation that follows it.

**Why the others cannot stay by themselves.** In this bug and in `revoked_phone_renames_group`, the phone's operation is concurrent with the revocation, and a member
applies it before the revocation arrives. The operation graphs and the orders of arrival are equal. Only the times differ, and the phone's holder can set the clocks of both the phone and that member.

The argument was checked against the one further input that the two histories could differ in, the receiving member's own clock at the arrival. It does not help: a thief's change
before the revocation and the owner's arrive alike, and a member that the thief controls can report any time.

Until the user decides, every member has the event `renaming_reverted` or `restriction_reverted`. It has neither the void name nor the revoked device's clocks, and only an admin's device
causes one, at most one of each kind, so a thief cannot write into the chat through it.

**Test.** `settings_by_a_lost_device_outlast_its_revocation`, `revocation_keeps_only_the_last_name_that_precedes_it`, `revocation_keeps_an_announced_name_whose_holder_is_offline`,
`link_reset_by_a_lost_device_outlasts_its_revocation` and `settings_by_a_lost_device_await_the_decision_of_its_user` in
`crates/shardfeed-node/tests/node/groups/stale_revocations.rs`. `settings_that_reached_no_relay_are_reverted_with_a_notice_and_listed` checks what the members see otherwise.
