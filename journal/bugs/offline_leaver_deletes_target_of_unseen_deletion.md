# A leaver deleted the target of a late deletion that it had not received

**Status:** fixed.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** A device revoked another and left while offline. The revoked one had deleted a message on all members. The leaver then deleted the last copy.

**Cause.** A handover compared heads, and the receiver held the entry only in erased form.

**Fix:** the receiver lists the user's messages that void deletions have erased, with the device and time of each deletion. A leaver that holds one keeps its
copy and lists the deletion as late, so the user decides without joining again. It does not get the tombstone, because a removed party
gets no entry, and does not restore the message unasked, which was [departure_republishes_deleted_message](departure_republishes_deleted_message.md).

**Cost and limits:** a sender that runs 5727263 cannot finish a handover to a receiver with such a message. A receiver that runs 7a91121 names no device, so the leaver lists one of its removed devices.

**Test:** `leaver_retains_the_target_of_a_late_deletion_that_it_has_not_received`, `leaver_decides_on_a_late_deletion_that_it_has_not_received`, and the script of this name in `tests/reproductions/fixed`.
