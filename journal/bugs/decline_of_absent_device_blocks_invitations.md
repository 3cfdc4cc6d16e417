# An absent device's decline blocked later invitations

**Status:** fixed once the declining device is retired or revoked. While it is live and offline, the decline waits for it.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** A tablet declined, reached only the relay and was revoked. The user stayed on the roster, and every new code got 403.

**Cause.** That of [departure_is_lost_with_replaced_phone](departure_is_lost_with_replaced_phone.md): an invitee has no epoch key.

**Fix.** The same.

**Test.** `tests/reproductions/fixed/decline_of_absent_device_blocks_invitations.py`.
