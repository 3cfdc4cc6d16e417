# One damaged value dropped all later ones

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After damage to a follow, a group created just before a kill was lost, and a backup with the same damage did not start.

**Cause.** The scan of `key_values` ended at the first bad checksum. The later rows came from `store.keys`, which can be stale, and which backups lacked.

**Fix.** The rebuild takes every row whose checksum verifies, and only the others from `store.keys`.

**Test.** `values_after_a_damaged_one_survive_without_the_key_copy` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
