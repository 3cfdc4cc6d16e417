# An older contact kept its old name in a group

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A fellow member whose profile had once been fetched, and was no longer subscribed, kept the old name after a rename.

**Cause:** A stored public profile overrode the name that its user wrote to a group, however old it was.

**Fix:** If the user is not followed, a name from a group whose change is later than the stored profile replaces it until the profile log changes. Both times are that user's own.

**Test:** `tests/reproductions/fixed/older_contact_keeps_old_name_in_group.py`.
