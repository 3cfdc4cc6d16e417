# A fetched file counted as stored elsewhere

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A message that named a downloaded file was marked although no other node kept the file.

**Cause.** Every completed fetch recorded a keeper, even one from the device's own cache.

**Fix.** A fetch records no keeper; the device asks for one afterwards.

**Upgrade.** A confirmation that 0.3.0 recorded this way has no reader tag, so `discard_untagged_confirmations` discards it, and the file is offered again.

**Test.** `file_that_a_device_fetched_has_no_keeper` in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
