# The second reply of an older contact never arrived

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After 256 newer contacts, a user's further replies and likes of the same day never arrived.

**Cause:** The contact was unsubscribed, and the inbox ignores a hint that equals one that it holds.

**Fix:** The author of a hint in the user's inbox stays subscribed. Once the hint is evicted, an equal one arrives again. A device thus subscribes to up to 512 contacts instead of 256; the byte limits are unchanged.

**Test:** `tests/reproductions/fixed/second_reply_of_older_contact_never_arrives.py`.
