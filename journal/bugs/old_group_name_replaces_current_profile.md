# A name from a group's history replaced a current profile

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to the store and the clients at c37bc0e, by a model that wrote none of the code.

**Symptom:** A name that its user chose with a fast clock outranked that user's later profile.

**Cause:** A regression from the fix of [older_contact_keeps_old_name_in_group](older_contact_keeps_old_name_in_group.md), which compared timestamps also for a profile that is replicated.

**Fix:** The profile of a subscribed contact is never taken for outdated. For an unsubscribed one the timestamps still decide.

**Test:** `tests/reproductions/fixed/old_group_name_replaces_current_profile.py`.
