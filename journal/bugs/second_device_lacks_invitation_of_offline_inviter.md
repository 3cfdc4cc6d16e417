# A second device could not join with an offline inviter's code

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The code was accepted on the tablet. The phone, never online with it, stayed `joining` beside an online member.

**Cause.** The keyring's copy of the group's register omitted the invitation, to keep the size of a follow. The member lacked the addition, and the phone had no proof of it.

**Fix.** The keyring holds the invitation. To hide the kind of a setting as before, the least padded size of an entry is 1,024 bytes instead of 256: each small change of a setting costs 768 more bytes on relays and own devices.

**Test.** `second_device_joins_with_the_invitation_from_the_keyring`; `acceptance_and_follow_have_keyring_entries_of_equal_size` checks the padding.
