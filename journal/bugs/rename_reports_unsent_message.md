# A rename was reported as an unsent message

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After an offline change of the name, every chat said that a message is only on this device.

**Cause:** `waiting_for: delivery` covers every write to the group, and the app described it as a message.

**Fix:** The app speaks of a message only if it shows an own one that is not stored elsewhere, and otherwise of a change.

**Test:** `tests/reproductions/fixed/rename_reports_unsent_message.mjs`.
