# An entry cursor repeats for ever after a next page

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** after a restore, a bot that follows `next` and keeps its last entry id gets all 250 messages at every poll.

**Cause:** App::list_arrived_entries in crates/shardfeed-node/src/app/feed/arrivals.rs (c6b77ae) records no page boundary for a page
after `next`, which is a `resume` value. The last entry of such a page therefore never stops rewinding.

**Fix:** The `next` of a page after an entry id carries what that id meant, so all pages of the request count as one: they record
boundaries and omit the rewound id. A retry of the whole sequence returns the same entries.

**Test:** `client_that_follows_next_and_keeps_an_entry_id_reaches_the_end_after_a_restore` in
`crates/shardfeed-node/tests/node/groups/cursors.rs`, and `tests/reproductions/fixed/entry_cursor_repeats_forever_after_next_page.py`.
