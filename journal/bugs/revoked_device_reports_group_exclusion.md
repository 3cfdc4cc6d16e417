# A revoked device reported an exclusion from a group

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A follow or block on a revoked device failed with `excluded_from_group` instead of `device_removed`.

**Cause:** The error of the own-devices group was passed on.

**Fix:** If that group refuses a write by a removed or suspended device, the error names the device's state.

**Test:** `tests/reproductions/fixed/revoked_device_reports_group_exclusion.py`.
