# A member could not fetch a branch entry's file from a mirror

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** The download failed although the mirror held the only copy.

**Cause.** The seal derives from the message that names the file, and only the common prefix was searched for it.

**Fix.** A download without a shown message searches the branches of the group's forked logs, and saves the reference that it finds.

**Test.** `mirror_serves_the_file_of_a_branch_entry` in `crates/shardfeed-node/tests/node/groups/forks.rs`.
