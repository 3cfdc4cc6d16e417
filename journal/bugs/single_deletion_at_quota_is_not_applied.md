# A deletion that was the first refused write did not apply

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** A relay kept the deleted post and gave it to a new follower.

**Cause:** The tombstone was pushed as a run. The relay refused it and declined that state of the topic without a pull, and only a
pull carries proofs.

**Fix:** A push that the policy refuses is followed by a pull that names the refusal. Cost: one pull.

**Test:** `deletion_applies_if_it_is_the_first_refused_write` in `crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
