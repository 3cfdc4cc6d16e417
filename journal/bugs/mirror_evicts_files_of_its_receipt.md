# A mirror evicted files that its receipt covered

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A leaver handed 10 files of 1 MiB to a mirror with a quota of 8 MiB. The mirror confirmed all and kept 7, and the leaver deleted its
copies.

**Cause.** The receiver checked each file alone, and a mirror admits a file in place of older ones.

**Fix.** Before its receipt, the receiver applies its quotas and checks that every file of the handover is still durable, and that together they fit
its budget.

**Test.** `mirror_gives_no_receipt_for_files_that_evict_each_other` in `crates/shardfeed-node/tests/node/groups/handover/attachments.rs`.
