# Showing an author after the upgrade repeated messages

**Status:** fixed.

**Found by:** reading the fix of `upgrade_unblock_repeats_messages`, by a model.

**Symptom:** After an author who was hidden under 0.3.0 was shown again, `order=arrival` returned all earlier messages again.

**Cause:** The migration did not record which entries had been visible before.

**Fix:** When a log from before the upgrade becomes visible, the entries that arrived before the hiding operation count as shown.

**Test:** `tests/reproductions/fixed/upgrade_unhide_repeats_messages.py`.
