# The attachment of an own message was evicted

**Found by** an independent check of suspected faults at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone named a file that it kept for another member in a message of its own, and later evicted it.

**Cause.** The copy stayed in `blobs/replicas`, and eviction ignored own references.

**Fix.** Such a file moves to `blobs/own`, at the latest when eviction selects it.

**Test.** `kept_file_that_an_own_message_names_is_not_evicted` in `crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
