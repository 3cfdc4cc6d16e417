# A mirror that joined late evicted newer files first

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** It kept photos 1 to 3 and evicted photos 4 to 6.

**Cause.** Files were ordered by the arrival of their entries, and a history arrives in any order.

**Fix.** Logical clocks order the files of one group, and arrival only interleaves the groups. Members record declined files by
clock and size, because one declined large file had also kept earlier small ones off the mirror.

**Test.** `mirror_that_joins_late_evicts_the_oldest_files` in `crates/shardfeed-node/tests/node/groups/file_budgets.rs`. Also
`mirror_that_declines_a_large_file_gets_earlier_small_ones`.
