# An idle node never updated `store.keys`

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** Settings from 40 s before a kill were lost in a rebuild.

**Cause.** Only the indexer's timer saved the copy, and only a change of a log set that timer.

**Fix.** The engine saves the copy 10 s after any step that leaves it stale.

**Test.** `setting_of_an_idle_node_reaches_the_key_copy` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
