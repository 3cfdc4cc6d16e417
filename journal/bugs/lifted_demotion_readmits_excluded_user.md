# The lifting of a demotion readmitted an excluded user

**Status:** fixed if the lifting admin holds the exclusion. Otherwise see [junior_lifting_readmits_excluded_admin](junior_lifting_readmits_excluded_admin.md).

**Found by:** an independent check of security at 2e7b9a94, by a model that wrote none of the code.

**Symptom:** A removed admin's late demotion let a junior admin exclude the demoted user. After a lifting that user was a member again, and read later messages.

**Cause:** The lifting voids the demotion, and with it the junior admin's authority for the exclusion. The check before a lifting covered only suspended admissions, and compared the roles of before the lifting.

**Fix:** `App::exclude_superseded_admissions` previews the roster after the lifting. It first excludes each admission that would return, unless only suspensions ended it and all later ones.
If the admin could not exclude it with the roles of that roster, the call fails with `senior_admin` and appends nothing. The roster's rules are unchanged.

**Cost:** One more computation of the roster for each lifting. The repeated exclusion has the lifting admin's cut-offs, not those of the voided one. A device of an earlier build does not make this check.

**Test:** `lifting_of_a_demotion_readmits_no_user_that_a_junior_admin_excluded`, with and without a second invitation.
