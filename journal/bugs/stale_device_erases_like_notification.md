# A stale device erased the notification of a like

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** An offline laptop marked a like as read while it was withdrawn and repeated. The phone then listed no notification for it.

**Cause:** The laptop's record named the deleted like, and replaced the phone's.

**Fix:** A record from another device changes only the time and the read state of one that is held.

**Test:** `tests/reproductions/fixed/stale_device_erases_like_notification.py`.
