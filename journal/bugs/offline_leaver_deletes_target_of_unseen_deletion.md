# A leaver deleted the target of a late deletion that it had not received

**Status:** the loss is fixed. The user can decide on the deletion only after joining again.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** A device revoked another and left while offline. The revoked one had deleted a message on all members. The leaver then deleted the last copy.

**Cause.** A handover compared heads, and the receiver held the entry only in erased form.

**Fix.** The receiver lists the user's messages that void deletions have erased, and a leaver that holds one keeps its copy. It does not get the tombstone, because a removed party
gets no entry, and does not restore the message unasked, which was [departure_republishes_deleted_message](departure_republishes_deleted_message.md).

**Cost.** It waits until the user joins again or discards the group. A sender that runs 5727263 cannot finish a handover to a receiver with such a message.

**Test.** `leaver_retains_the_target_of_a_late_deletion_that_it_has_not_received`. `tests/reproductions/open/offline_leaver_deletes_target_of_unseen_deletion.py`, which decides only before the user joins again, is expected to fail.
