# An invitee stayed excluded on the word of a revoked device

**Status:** fixed.

**Found by:** the simulation, in seed 73001158.

**Symptom:** Every member listed the invitee, and its device showed `excluded` for ever.

**Cause:** An admin's revoked device excluded the inviter, and refused the invitee with that proof. No member takes that exclusion. The invitee resumed only if its roster
showed the inviter's removal, or if the proof's signer accepted it, which a revoked device never does.

**Fix:** An invitee that a member accepts also resumes if its roster shows the removal of the signer's device or user. If a member does hold the exclusion, it refuses the invitee again.

**Test:** `invitee_returns_if_only_a_revoked_device_holds_the_exclusion_of_its_inviter` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`.
