# Concurrent fetches of own files exceeded the budget

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone fetched four files of 7 MiB into a budget of 20 MiB.

**Cause.** Each fetch was allowed all of the free space.

**Fix.** A transfer reserves its size as soon as that is known.

**Test.** `concurrent_fetches_of_own_files_stop_at_half_of_the_budget` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
