# Joining another user kept idempotency records

**Found by** an independent check of leads from other checks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a join with `discard`, a publication with a key that the erased user had used returned the erased entry and stored nothing.

**Cause.** `replace_identity` kept every `volatile/` namespace.

**Fix.** It keeps only the namespaces that describe the store, so read marks and receipts of the erased user go too.

**Test.** `join_erases_the_idempotency_keys_of_the_previous_user` in `crates/shardfeed-node/tests/node/identity/joining.rs`.
