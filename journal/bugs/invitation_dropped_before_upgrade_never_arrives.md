# An invitation that a block had dropped before the upgrade never arrived

**Status:** fixed.

**Found by:** an independent check of upgrades at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A user was blocked and unblocked under 0.3.0. Its direct chat from that time stayed unlisted after the upgrade, with all later messages.

**Cause:** Only the end of a block opened the inbox again, and 0.3.0 did not.

**Fix:** The first start does so for each user whom the settings show as unblocked.

**Test:** `tests/reproductions/fixed/invitation_dropped_before_upgrade_never_arrives.py`.
