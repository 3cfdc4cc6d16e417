# Joining another user kept the blocks

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a join, the device still blocked the authors that the erased user had blocked.

**Cause.** Blocks are flags in the `authors` table, which `replace_identity` did not clear and `is_user_unused` did not count.

**Fix.** Both do. The admission list belongs to the node and stays.

**Test.** `join_erases_the_blocks_of_the_previous_user_only_with_discard` in `crates/shardfeed-node/tests/node/identity/joining.rs`.
