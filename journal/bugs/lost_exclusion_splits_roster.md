# A lost exclusion split the roster

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** The members listed a user whose device stayed excluded.

**Cause.** A restore lost the only copy, and the device returned only on the word of the signer, who had left.

**Fix.** The device stores the notice, and appends it to its own log when another member accepts it. The record yields to the removal itself and to a lifting, so a suspension can still end.

**Test.** `excluded_device_restores_an_exclusion_that_its_author_lost` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
