# A recovered admin never joined a group that only an excluded member held

**Status:** fixed once the user has no other live device. Open while the lost device is not removed, or if the excluded member's roster lists a third party.

**Found by** the simulation, once its roster check no longer excused a joining device in a group whose members were all excluded at some time. It was one of 300 seeds with frequent roster changes, and none of the 500 default ones.

**Symptom.** An admin excluded the only other member and lost its disk before the exclusion spread. Its recovered device stayed `joining`, and the other user stayed a member in its own view.

**Cause.** The keyring names the removed parties, and a device does not join through one of them.

**Fix.** If its own user removed every other party on that roster, the device takes the operations and keys, and excludes those parties again before it gives them anything. Cost: it cuts their messages at zero.
Doing so while another device is live was built and passed the seed. It was withdrawn because that device may hold the exclusion and the messages, which
`recovered_device_does_not_join_through_a_member_that_its_user_excluded` requires it to wait for. A third party on the roster may be one that the excluded member added afterwards.

**Test.** `recovered_admin_repeats_its_exclusion_of_the_only_other_holder` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
`recovered_admin_does_not_join_through_an_excluded_member_that_lists_another` shows the third party, and `recovered_admin_joins_although_its_lost_device_is_not_removed` is expected to fail. So does
`shardfeed-lab simulate --seed 1083 --faults partition,restart,restore,wipe,roster-change,roster-change,roster-change,device-change`.
