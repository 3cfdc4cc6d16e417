# A decline on a device without a relay ended a membership that a device with one had accepted

**Status:** fixed.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** The phone accepted and wrote. The laptop, which only syncs on the LAN, declined. After 10 s the user was removed, and the phone deleted the chat.

**Cause.** A regression of 3edb7e2. The accepting device recorded its acceptance only if it had no relay, but the declining device chooses the short timeout by its own relay.

**Fix.** The first device of a user with several devices always appends `ConfirmDevice` when it joins.

**Cost.** One membership log and operation per such member. An acceptance by an earlier release has no such record.

**Test.** `tests/reproductions/fixed/stale_decline_ends_membership_of_relay_user.py`.
