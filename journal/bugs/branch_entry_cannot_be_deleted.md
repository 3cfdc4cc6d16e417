# An entry on a branch could not be deleted

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** After a fork, deleting a listed branch entry returned 404, and a new follower got the entry and its file.

**Cause.** The lookup of the target read only the common prefix.

**Fix.** It also reads the branches of the user's public and message logs. A branch that a revocation's cut-off has overruled is not searched, because
tombstones do not act on it.

**Test.** `author_deletes_an_entry_on_a_branch` in `crates/shardfeed-node/tests/node/groups/forks.rs`.
