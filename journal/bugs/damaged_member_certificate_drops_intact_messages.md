# A damaged certificate of a member's device cost its messages

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** After one flipped bit in that record, a rebuilt mirror had none of the device's 20 intact messages.

**Cause:** The salvage read the certificate only from that record, and copied the groups before other users' roots.

**Fix:** If a group's log is refused, the salvage copies its author's topic, whose root certifies the device, and then the group
again. A node that holds no such root still depends on its peers.

**Test:** `tests/reproductions/fixed/damaged_member_certificate_drops_intact_messages.py`.
