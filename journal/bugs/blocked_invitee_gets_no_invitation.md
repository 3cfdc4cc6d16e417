# Inviting a blocked user sent nothing

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** The call succeeded, and no invitation arrived.

**Cause.** The store refuses a blocked user's root, so the offer had no recipient.

**Fix.** The call is refused with the reason, as a follow is.

**Test.** `invitation_to_or_from_a_blocked_user_is_refused_with_the_reason` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
