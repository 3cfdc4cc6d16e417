# An absent device's decline blocked later invitations

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** A tablet declined, reached only the relay and was revoked. The user stayed on the roster, and every new code got 403.

**Cause.** That of [departure_is_lost_with_replaced_phone](departure_is_lost_with_replaced_phone.md): an invitee has no epoch key.

**Fix.** The same, if that device is retired or revoked. While it is live and offline, it delivers its decline when it returns, and an invite code on another device withdraws the decline.
That counts as a concurrent acceptance. If a member has the decline already, the joining device gets its notice and shows `left` again.

**Test.** `tests/reproductions/fixed/decline_of_absent_device_blocks_invitations.py`, and `new_code_overrides_the_undelivered_decline_of_an_offline_device` and
`code_does_not_override_a_decline_that_arrives_first` in `crates/shardfeed-node/tests/node/groups/departures.rs`.
