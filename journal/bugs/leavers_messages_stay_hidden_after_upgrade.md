# A leaver's messages stayed hidden after the upgrade

**Status:** fixed.

**Found by:** an independent check of upgrades at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Messages that [a restriction on posting hid](restriction_hides_leavers_messages.md) under 0.3.0 stayed hidden.

**Cause:** Only a handover witnessed them, and that had ended.

**Fix:** The first start accepts and witnesses the stored messages of each user that has left by itself, unless a cut-off or a revocation applies.
That is the trust which a leaver gets in a handover. Cost: that start verifies the membership logs of each restricted group.

**Test:** `tests/reproductions/fixed/leavers_messages_stay_hidden_after_upgrade.py`.
