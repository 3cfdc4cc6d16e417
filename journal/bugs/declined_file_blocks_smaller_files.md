# One declined file kept all earlier ones off a mirror

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** After a mirror declined a video above its quota, it got none of 30 earlier photos and was `active`.

**Cause.** A member took a declined file to stand for all earlier ones.

**Fix.** It stands only for those that are at least as old and as large.

**Test.** `mirror_that_declines_a_large_file_gets_earlier_small_ones` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
