# An entry cursor repeats for ever after a next page

**Status:** open.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** after a restore, a bot that follows `next` and keeps its last entry id gets all 250 messages at every poll.

**Cause:** App::list_arrived_entries in crates/shardfeed-node/src/app/feed/arrivals.rs (c6b77ae) records no page boundary for a page
after `next`, which is a `resume` value. The last entry of such a page therefore never stops rewinding.

**Fix:** none was tried. c6b77ae causes it, and stays because it ended skipped messages.

**Test:** `tests/reproductions/open/entry_cursor_repeats_forever_after_next_page.py`, which is expected to fail.
