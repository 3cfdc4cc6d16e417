# A revoked device hid its posts with a fork

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A revoked phone was rolled back and wrote once. Every node stopped showing the posts within its cut-off.

**Cause.** A fork proof moved the head back to the common prefix, although the cut-off names one chain by its hash.

**Fix.** The prefix of a revoked device's public log extends to its greatest cut-off, in any order of arrival, and the fork stays flagged. Branches
that contradict the cut-off stay listed where they were stored, and are not replicated. A message log
is treated alike, with the cut-off on its group's roster. A first version failed `late_deletion_on_a_branch.ron`, so the deletions on such a branch
spread as orphan proofs and are listed as late.

**Test.** `cutoff_selects_its_branch_in_any_order_of_arrival` in `crates/shardfeed-node/tests/node/identity/forked_cutoffs.rs`.
