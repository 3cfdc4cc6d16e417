# `doctor` reported no error for a replaced relay

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** For a relay added without a key, the documented procedure ended at once and chats kept the dead mirror.

**Cause:** `key_changed` was an error only if the link was refused.

**Fix:** It is always an error.

**Test:** `tests/reproductions/fixed/replaced_relay_procedure_does_nothing.py`.
