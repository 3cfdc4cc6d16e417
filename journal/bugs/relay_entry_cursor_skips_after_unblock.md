# An entry id as cursor skipped posts on a relay

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** After an eviction or a block had removed the cursor's log from a relay and it returned, newer entries were skipped.

**Cause:** A relay recorded no removed logs, because strangers can make it evict any number.

**Fix:** It records them under 65,536 shared keys. Cost: up to about 4 MB, and a collision can refuse an id without need.

**Test:** `entry_id_cursor_on_a_relay_skips_nothing_after_an_eviction` in `crates/shardfeed-node/tests/node/budget.rs`, and
`client_of_a_relay_skips_nothing_after_an_unblock` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
