# A request that was answered before the upgrade reappeared

**Status:** fixed.

**Found by:** an independent check of upgrades at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A [repeated request](answered_request_reappears.md) that 0.3.0 had listed again stayed listed. One that it had not listed again appeared when the inbox was next read.

**Cause:** 0.3.0 kept and closed only a user's last request, and its requests state no admission.

**Fix:** The migration of the stored requests reads the inboxes, and marks as answered each request that arrived before a closed or stored one of its user.
A device that got a new request before an older, closed one omits the new one; the device that closed the older one lists it.

**Test:** `tests/reproductions/fixed/request_answered_before_upgrade_reappears.py`.
