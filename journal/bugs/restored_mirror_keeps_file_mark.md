# A file kept its mark after its mirror lost the group

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror with the policy `manual` was restored from before its join. The photo was marked although only its author
had it.

**Cause.** Only an inventory withdrew a mirror's confirmation, and a mirror without the group sends none.

**Fix.** Any answer without an inventory, and a new admission of the mirror, withdraws all of its confirmations for the group.

**Test.** `member_keeps_a_file_after_the_mirror_is_restored_without_the_group` in
`crates/shardfeed-node/tests/node/groups/file_losses.rs`. Also `tests/reproductions/fixed/restored_mirror_keeps_file_mark.py`.
