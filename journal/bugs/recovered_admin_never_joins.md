# A recovered admin never joined a group that only an excluded member held

**Status:** open. Two fixes were built and undone.

**Found by** the simulation, once its roster check no longer excused a joining device in a group whose members were all excluded at some time. It was one of 300 seeds with frequent roster changes, and none of the 500 default ones.

**Symptom.** An admin excluded the only other member and lost its disk before the exclusion spread. Its recovered device stayed `joining`, and the other user stayed a member in its own view.

**Cause.** The keyring names the removed parties, and a device does not join through one of them.

**Fix.** None. In cea36de the device took the operations and keys if its own user had removed every other party on that roster, and excluded those parties again. That caused
[recovered_admin_splits_group_through_excluded_member](recovered_admin_splits_group_through_excluded_member.md): the device cannot tell whether the lost one added a member that the excluded user lacks.
A keyring entry would not show it either, because the addition may have been made offline.

In db6e077 the device did so only if the keyring stated that its user had been the last member. That statement can be outdated
([recovered_admin_expels_member_and_loses_history](recovered_admin_expels_member_and_loses_history.md)), and the cut-offs of the lost exclusion are unknown
([excluded_admin_changes_group_of_recovered_founder](excluded_admin_changes_group_of_recovered_founder.md)).

**Test.** `recovered_admin_joins_through_the_only_other_holder_that_it_excluded` and `recovered_admin_joins_although_its_lost_device_is_not_removed` in
`crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs` are expected to fail. So does
`shardfeed-lab simulate --seed 1083 --faults partition,restart,restore,wipe,roster-change,roster-change,roster-change,device-change`.
