# The deletion of a second like hid the notification

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A user liked a post on two devices and deleted the later like. The other was counted, but had no notification.

**Cause:** The record names only the last like.

**Fix:** If that one is gone, the list looks for another like of the post by the same user.

**Test:** `tests/reproductions/fixed/second_like_hides_notification.py`.
