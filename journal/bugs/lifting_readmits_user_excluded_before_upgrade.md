# A lifting readmitted a user that release 0.3.0 had excluded

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 0fe6f77, by a model that wrote none of the code.

**Symptom:** As in [lifting_readmits_excluded_user](lifting_readmits_excluded_user.md), with the exclusion before the upgrade and the lifting after it.

**Cause:** That fix acted only when the exclusion was appended.

**Fix:** Before a lifting, its author excludes each suspended admission that precedes one which ended for good. That needs the right to exclude it, which a more junior admin lacks if the earlier admission was an admin's; its lifting [then fails](junior_lifting_readmits_excluded_admin.md). An admin that still runs 0.3.0 does not do this.

**Test:** `tests/reproductions/fixed/lifting_readmits_user_excluded_before_upgrade.py`.
