# A recovered admin never joined a group that only an excluded member held

**Status:** fixed once the user has revoked or retired the lost device. Until then that device may return with the exclusion, so the recovered one waits.

**Found by** the simulation, once its roster check no longer excused a joining device in a group whose members were all excluded at some time. It was one of 300 seeds with frequent roster changes, and none of the 500 default ones.

**Symptom.** An admin excluded the only other member and lost its disk before the exclusion spread. Its recovered device stayed `joining`, and the other user stayed a member in its own view.

**Cause.** The keyring names the removed parties, and a device does not join through one of them.

**Fix.** An admin whose exclusion leaves it alone states that among the removed parties in its keyring, and withdraws the statement when it adds someone. With that statement and no other live device, the
recovered device takes the operations and keys of an excluded party whose roster has only named parties, excludes them again, and counts as having restarted the group.

Without the statement (cea36de), the same rule caused [recovered_admin_splits_group_through_excluded_member](recovered_admin_splits_group_through_excluded_member.md).
An addition that reached no relay has the limit of every restart: its invitee merges unless the user first revokes the lost device and writes in the group. An exclusion by an earlier release has no statement, so the device waits.

Joining while the lost device is still live was built too. It failed `recovered_device_does_not_join_through_a_member_that_its_user_excluded`, in which that device is only offline.

**Test.** `recovered_admin_repeats_its_exclusion_of_the_only_other_holder`, `recovered_admin_joins_through_the_only_other_holder_that_it_excluded` and
`recovered_admin_keeps_a_member_that_it_added_after_the_exclusion` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
`recovered_admin_joins_although_its_lost_device_is_not_removed` beside them is expected to fail.
