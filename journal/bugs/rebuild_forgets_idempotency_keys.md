# A rebuild forgot idempotency keys and read marks

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A retry published a second post, and a group that had been read was unread.

**Cause.** Both are in `volatile/` namespaces, which a rebuild dropped.

**Fix.** A rebuild keeps them. A retry publishes again only if the rebuild lost the first entry and no peer has returned it.

**Test.** `retry_publishes_only_the_entry_that_a_rebuild_lost` and `read_marks_and_the_peer_key_survive` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
