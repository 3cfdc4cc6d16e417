# An invitee was stranded after its inviter left

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** It was on the roster, got no invitation, and its request through a link was not listed.

**Cause.** A leaver's offers ended, and nobody repeated them.

**Fix.** Admins repeat them, and a request by a user on the roster that has not joined is answered with an invitation.

**Test.** `admin_sends_the_invitation_of_an_inviter_that_left` and `invitee_of_an_offline_inviter_joins_through_a_link` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
