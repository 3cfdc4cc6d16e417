# Kept files pushed a phone over its budget

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone whose own files took 80% of its budget stayed at 125% and evicted its follows.

**Cause.** Kept files were compared only with half of the budget.

**Fix.** A device accepts them only into free space. They are evicted as far as own files need their space, and further if nothing
else can be evicted.

**Test.** `kept_files_take_only_the_space_that_own_files_leave` in `crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
