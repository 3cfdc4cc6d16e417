# The simulated user decided only the first page of late entries

**Status:** fixed. The defect was in the simulation.

**Found by:** simulation seed 8002552 at 0fe6f77.

**Symptom:** A primary showed a group message that a member had erased, after a revoked device had deleted it beyond its cut-off.

**Cause:** The two agree once the user has decided on that deletion, which the simulation does before its checks. It read one page of 100 late entries,
and the primary listed the deletion after 110 late posts.

**Fix:** It reads every page. No check changed.

**Test:** `crates/shardfeed-lab/tests/lab/scripts/late_deletion_on_a_later_page.ron`.
