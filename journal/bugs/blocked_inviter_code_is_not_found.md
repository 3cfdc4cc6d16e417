# A blocked user's invite code answered 404

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** The error said that no such group exists.

**Cause.** The code created an invitation, which the block hid from the next step.

**Fix.** The call is refused with an error that names the block.

**Test.** `invitation_to_or_from_a_blocked_user_is_refused_with_the_reason` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
