# `stored_elsewhere` stayed after a relay evicted the photo

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** Six of 15 marked photos were on no other node, also after the budget was raised.

**Cause.** A keeper that dropped a file told nobody.

**Fix.** Every keeper sends the author a loss notice that names the entries. The author discards the confirmation and offers the
file again. A relay takes an evicted file back only into free space, or authors would evict each other without end. Loss notices
have their own 64 slots in an inbox. Cost: a device whose files have no keeper offers one about every 5 s.

**Test.** `eviction_of_a_file_clears_its_mark_until_there_is_room` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
`author_learns_that_a_mirror_evicted_its_file_for_those_of_another_member` and `keeper_that_deletes_its_copy_is_replaced` cover
other keepers.
