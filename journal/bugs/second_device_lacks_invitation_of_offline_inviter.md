# A second device could not join with an offline inviter's code

**Status:** fixed.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The code was accepted on the tablet. The phone, never online with it, stayed `joining` beside an online member.

**Cause.** The keyring's copy of the group's register omitted the invitation, to keep the size of a follow. The member lacked the addition, and the phone had no proof of it.

**Fix.** The keyring holds the invitation. To hide the kind of a setting as before, an entry with a setting that the user changed pads to at least 1,024 bytes instead of 256, which costs 768 more bytes on relays and own devices. Entries that a device derives from a roster keep 256 bytes, so a relay can now tell those from the others. Padding them too raised the upload for moving 100 groups to another mirror to 661 kB, over its limit of 600 kB.

**Test.** `second_device_joins_with_the_invitation_from_the_keyring`; `acceptance_and_follow_have_keyring_entries_of_equal_size` checks the padding.
