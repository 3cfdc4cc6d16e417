# A damaged database kept the confirmed phrase

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After the phrase was confirmed, `damaged-1` still returned it.

**Cause.** Only the present store was changed.

**Fix.** Whenever the identity loses a phrase, and at each start, it is removed from the retained databases too. Where SQLite cannot read the row, its bytes are overwritten. Discarding the user deletes those databases.

**Test.** `crates/shardfeed-cli/tests/process/upgrades/phrases.rs`.
