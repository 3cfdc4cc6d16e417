# A stale device restored a deleted name

**Status:** fixed.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** An offline device's read mark brought back a name whose profile was deleted.

**Cause:** The name in a shared notification was saved whenever the profile had none.

**Fix:** The name in a notification or a follow notice is saved only if no profile log of that user is stored.

**Test:** `tests/reproductions/fixed/stale_device_restores_deleted_name.py`.
