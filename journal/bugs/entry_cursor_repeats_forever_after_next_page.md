# An entry cursor repeats for ever after a next page

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** after a restore, a bot that follows `next` and keeps its last entry id gets all 250 messages at every poll.

**Cause:** App::list_arrived_entries in crates/shardfeed-node/src/app/feed/arrivals.rs (c6b77ae) records no page boundary for a page
after `next`, which is a `resume` value. The last entry of such a page therefore never stops rewinding.

**Fix:** The id is refused with a `resume` value; see [arrival-cursors.md](../arrival-cursors.md).

**Test:** `every_client_skips_nothing_and_reaches_the_end_after_a_restore` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
