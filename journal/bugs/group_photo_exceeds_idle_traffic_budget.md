# A photo in a group without a mirror exceeds the idle traffic budget

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** with one photo each, two members exchange 133 kB per idle hour instead of 25. The budget is 40 kB.

**Cause:** Comparisons::schedule_poll in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) repeats MemberInventory every 30 s
without a backoff, although the keeper has neither restarted nor reconnected.

**Fix:** A rollback needs a restart, which closes the keeper's links. The author therefore compares once and retains that route, and compares again only
after it has closed, or after an hour. A follower that keeps a public file was polled in the same way, and such a file was offered every 20 s to a relay
although none was reachable (17 kB/h); both have ended too. The script measures 25 kB/h.

Cost: one route per keeper at each hop. A keeper that is offline is still asked every 30 s, because nothing else tells the author of its return. With an earlier
release on the path, the route lasts 150 s, or closes at once if that is the keeper.

**Test:** `a_kept_file_adds_under_2_kb_per_idle_hour` and `file_returns_to_a_member_that_was_rolled_back_while_unreachable` in `groups::lost_copies`,
`files::tests::retained_routes_outlast_the_idle_timeout_and_take_half_of_a_link_limit`, and `tests/reproductions/fixed/group_photo_exceeds_idle_traffic_budget.py`.
