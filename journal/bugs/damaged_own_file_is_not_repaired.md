# A damaged own file stayed damaged

**Found by** an independent check of faults in the field at fc745e9, by a model that wrote none of the code.

**Symptom.** A read fetched the valid block into the cache, but `blobs/own` and every later backup kept the damaged one.

**Cause.** A failed verification of a durable copy was not recorded.

**Fix.** A failed read marks the copy as damaged, also across restarts. An own file is then fetched again, and the author of a
kept one is told. The damaged copy stays until a valid one replaces it.

**Test.** `damaged_own_file_is_repaired_after_a_read` in `crates/shardfeed-node/tests/node/groups/file_damage.rs`.
