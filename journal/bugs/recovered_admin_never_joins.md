# A recovered admin never joined a group that only an excluded member held

**Status:** fixed by asking the user. Three automatic fixes were built and undone, and none is safe.

**Found by** the simulation, once its roster check no longer excused a joining device in a group whose members were all excluded at some time. It was one of 300 seeds with frequent roster changes, and none of the 500 default ones.

**Symptom.** An admin excluded the only other member and lost its disk before the exclusion spread. Its recovered device stayed `joining`, and the other user stayed a member in its own view.

**Cause.** The keyring names the removed parties, and a device does not join through one of them.

**Fix.** The device lists the users that it refuses, and joins through one on request. The admin can then exclude that user again. The request clears only that party, not the whole list, because the
dialog names one user. Invitees get the same offer: seed 9200000158 loses an exclusion and the next invitation, whose list names the only surviving admission. A lifting also updates the list of removed parties, so that the recovered device joins through the restored member.

**Why the device cannot join by itself.** After the revocation of the lost device, three histories give the recovered one the same keyring, root and sessions:

1. Nobody else is a member.
2. The lost device added a member away from the relay.
3. A thief adds an accomplice after the revocation.

If the device joins and writes in the first, it does in all three. The member of the second and the accomplice of the third later present the same evidence, an addition by the revoked device.
Accepting it gives the accomplice messages from after the revocation. Voiding it expels a member whom nobody removed, with the history. Waiting loses and leaks nothing.
If the lost device is not revoked yet, the same choice arises at its revocation.

**Failed attempts.** In cea36de the device took the operations and keys if its own user had removed every other party on that roster, and excluded those parties again. That caused
[recovered_admin_splits_group_through_excluded_member](recovered_admin_splits_group_through_excluded_member.md): the device cannot tell whether the lost one added a member that the excluded user lacks.
A keyring entry would not show it either, because the addition may have been made offline.

In db6e077 the device did so only if the keyring stated that its user had been the last member. That statement can be outdated
([recovered_admin_expels_member_and_loses_history](recovered_admin_expels_member_and_loses_history.md)), and the cut-offs of the lost exclusion are unknown
([excluded_admin_changes_group_of_recovered_founder](excluded_admin_changes_group_of_recovered_founder.md)).

In ecaabfb1 the device stayed `joining`, and signed a new notice of the exclusion if its list named every other party. No member then remained, so the simulation's seeds passed.
But the list can be outdated, and the notice then ended a working group ([recovery_excludes_current_member](recovery_excludes_current_member.md)).

**Test.** The tests that call `join_through_refused_member` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`, and the simulation's scripts `recovered_admin_whose_*.ron`.
`recovered_admin_excludes_nobody_whose_suspension_it_had_lifted` tests the lifting.
