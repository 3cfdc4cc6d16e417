# A recovery missed a follow notice

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A follow that was made while the user's only phone was lost was never listed.

**Cause:** Follow notices were opened only with the device's own key.

**Fix:** They are opened with the recovered keys too, and again whenever the keyring yields one.

**Test:** `tests/reproductions/fixed/recovery_misses_follow_notice.py`.
