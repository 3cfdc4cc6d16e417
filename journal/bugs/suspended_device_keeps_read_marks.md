# A suspended device kept its read marks

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** What the user read on a suspended device stayed unread on the others after its confirmation.

**Cause.** Nothing published the marks from the time in which the device could not share them.

**Fix.** A suspension counts as such a time, so the next sync of the own-devices group publishes them.

**Test.** `confirmed_device_shares_what_it_read_during_its_suspension` in `crates/shardfeed-node/tests/node/identity/recovered_state.rs`.
