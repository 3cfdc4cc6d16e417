# A lifting readmitted an admin that a junior one had excluded

**Status:** fixed.

**Found by:** an independent check of the fixes to groups at 577cee6d, by a model that wrote none of the code.

**Symptom:** A suspended admin was invited again, and excluded by a more junior admin. A lifting restored its first admission, and it read every message.

**Cause:** The junior admin cannot end that admission, and its lifting went ahead nevertheless.

**Fix:** An invitation that follows a suspension makes it final: [roster rules](../roster-rules.md). The first fix refused such a lifting with `senior_admin`, which did not help
a senior admin that lifted while it lacked the exclusion.

**Test:** `lifting_readmits_no_admin_that_was_invited_again_and_excluded`, and `crates/shardfeed-core/src/group/tests/final_suspensions.rs`.
