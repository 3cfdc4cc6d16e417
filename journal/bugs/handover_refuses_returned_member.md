# A stale device did not hand over to a member that had returned

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** the sender cancelled every session, and its message was not delivered.

**Cause:** its roster had the receiver in an earlier admission, and it required the same one.

**Fix:** a receiver in a later admission counts in the role of the earlier one. It could have claimed that admission anyway.

**Test:** `stale_device_hands_over_to_a_member_that_has_left_and_returned`.
