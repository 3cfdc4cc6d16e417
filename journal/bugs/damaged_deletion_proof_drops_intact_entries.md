# A damaged deletion proof cost the rest of its log

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** After one flipped bit in the table `records`, a rebuild ended each log before its first deleted entry.

**Cause:** An import takes a deleted entry only with its proof, which the salvage read only from that table.

**Fix:** For a log that ends early, the salvage derives the proofs from the tombstones of its author and copies the rest.

**Test:** `entries_after_a_deleted_one_survive_the_loss_of_its_proof` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
