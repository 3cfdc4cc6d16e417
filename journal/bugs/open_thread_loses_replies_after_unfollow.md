# An open thread lost the replies of an unfollowed user

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** After an unfollow, that user's reply stayed missing for as long as the thread was requested.

**Cause:** The authors of a thread became contacts only when it was opened, and a followed user was skipped.

**Fix:** An unfollow or unblock makes the next request of each open thread review its authors.

**Test:** `tests/reproductions/fixed/open_thread_loses_replies_after_unfollow.py`.
