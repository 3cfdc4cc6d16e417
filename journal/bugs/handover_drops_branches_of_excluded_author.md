# A handover dropped an excluded author's branches

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** An admin excluded an author whose log had forked, and left. The receiver listed no branch entry, and no node kept their file.

**Cause.** The accepted sequence ended at the common prefix, so both sides treated the branches as declined late entries.

**Fix.** The offer states the accepted sequence on the branches. The receiver of a trusted sender names it in its witness, and members list branches
up to the witnessed sequence.

**Test.** `leaver_delivers_the_branches_of_an_excluded_author` in `crates/shardfeed-node/tests/node/groups/forks.rs`.
