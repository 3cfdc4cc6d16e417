# A like on two devices lost its notification

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After one of the two likes was deleted, the like was counted and not listed.

**Cause:** That of [second_like_hides_notification](second_like_hides_notification.md), which another check found at the same time.

**Fix:** The same.

**Test:** The same.
