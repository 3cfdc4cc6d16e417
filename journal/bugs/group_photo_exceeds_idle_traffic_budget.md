# A photo in a group without a mirror exceeds the idle traffic budget

**Status:** open.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** with one photo each, two members exchange 133 kB per idle hour instead of 25. The budget is 40 kB.

**Cause:** Comparisons::schedule_poll in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) repeats MemberInventory every 30 s
without a backoff, although the keeper has neither restarted nor reconnected.

**Fix:** none was tried. 71294e8 causes it, and stays because it clears a false `stored_elsewhere`.

**Test:** `tests/reproductions/open/group_photo_exceeds_idle_traffic_budget.py`, which is expected to fail.
