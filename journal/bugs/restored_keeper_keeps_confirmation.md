# A file stayed confirmed after its keeper was restored

**Status:** fixed.

**Symptom:** The only keeper was restored to before it joined, joined again and went offline at once. The file kept `stored_elsewhere`.

**Cause:** Only the keeper's new log, which follows its first sync, discarded the confirmation.

**Fix:** A `Hello` without any epoch discards its sender's confirmations. A keeper that never joins again cannot be told from an offline one.

**Test:** `keeper_that_joins_again_after_a_restore_gets_the_file_again` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
