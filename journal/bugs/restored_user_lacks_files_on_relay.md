# A user whom a relay stored again lacked its files there

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay evicted and restored an offline author. It got the posts again but not the photo, which kept its mark.

**Cause.** The author discarded confirmations only when it saw the refusal.

**Fix.** The eviction sends loss notices, and the device compares the relay's inventory on each connection.

**Test.** `relay_gets_a_file_again_after_a_rollback_or_an_eviction_that_its_author_missed` in
`crates/shardfeed-node/tests/node/groups/file_losses.rs`.
