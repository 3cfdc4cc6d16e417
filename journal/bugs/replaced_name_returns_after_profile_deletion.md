# A replaced name returned

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** After a user replaced a name and deleted the profile, or was unfollowed, the name in an old follow notice was shown again.

**Cause:** The name that a node remembers for want of a public profile was never updated by one.

**Fix:** A change of a profile log replaces or deletes the remembered name, and a stored public profile outranks a name from elsewhere.

**Test:** `tests/reproductions/fixed/replaced_name_returns_after_profile_deletion.py`.
