# A restored backup overruled a revocation

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A backup from during a recovery was restored after that device's revocation, and became the primary without anyone entering the phrase.

**Cause.** The backup held the phrase, and the pending recovery signed a greater delegation.

**Fix.** A detected restore erases the phrase and the keyring key unless the node is started with the phrase again. After an undetected rollback, a
device that finds itself in the root under another primary does not take over. The backup itself still holds the phrase.

**Test.** `restored_recovery_does_not_overrule_a_revocation` in `crates/shardfeed-node/tests/node/identity/restored_links.rs`.
