# A relay served the deleted photo of an author whom it refuses

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay with `admitted_only` forwarded a photo, and served it after its post was deleted and its author blocked.

**Cause.** It cached every public file that passed, and only the deletion of a stored entry removed one.

**Fix.** A relay deletes a cached file that no stored entry names 45 s after its last forwarded block, or after a start. Cost: a
file that is no attachment is fetched from its holder again after that time.

**Test.** `relay_keeps_a_forwarded_file_only_while_a_stored_entry_names_it` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
