# A damaged database kept posts that were deleted later

**Status:** fixed.

**Found by:** reading the code at 5727263, by a model; it was a known shortfall.

**Symptom:** The text of a post that was deleted after a rebuild stayed in `damaged-N`.

**Cause:** Nothing but the recovery phrase was ever removed from that database, which may hold the only copy of an entry.

**Fix:** Background slices merge its WAL, and overwrite its search index and every payload whose entry the new store has
committed. That also covers a later unfollow, block or departure. Payloads that the store lacks stay, and are looked up again
after a deletion or an append to their log. Cost: each start reads the damaged database in the background. Text on a page that
cannot be parsed at all belongs to no known entry, and stays.

**Test:** `damaged_database_keeps_only_the_entries_that_were_not_recovered` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
