# A lifting readmitted an admin that a junior one had excluded

**Status:** fixed if the lifting admin holds the exclusion. Open if it does not.

**Found by:** an independent check of the fixes to groups at 577cee6d, by a model that wrote none of the code.

**Symptom:** A suspended admin was invited again, and excluded by a more junior admin. A lifting restored its first admission, and it read every message.

**Cause:** The junior admin cannot end that admission, and its lifting went ahead nevertheless.

**Fix:** Such a lifting fails with `senior_admin`, and an admin that is senior to that user has to make it. The junior admin can still invite each suspended user.

**What stays open:** the check was built and does not help a senior admin that lifts while it lacks the exclusion. Ending the earlier admission later, by a rule of the roster or
automatically on a senior admin, would let a junior admin and a removed one together exclude a senior one. That was not built. A senior admin must exclude the user again.

**Test:** `junior_admin_cannot_lift_a_suspension_that_would_readmit_an_excluded_admin`. `tests/reproductions/open/junior_lifting_readmits_excluded_admin.py` is expected to fail.
