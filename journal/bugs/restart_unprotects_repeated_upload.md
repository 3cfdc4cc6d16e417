# A restart let a deletion remove a repeated upload

**Found by** an independent check of the clients and bindings at fc745e9, by a model that wrote none of the code.

**Symptom.** A file was uploaded again, the node restarted, and the deletion of the earlier post deleted the confirmed upload.

**Cause.** The set of uploads that no entry had named yet was only in memory.

**Fix.** It is stored before the upload is confirmed. Cost: one more commit per upload.

**Test.** `repeated_upload_outlasts_a_restart_and_the_deletion_of_the_earlier_post` in
`crates/shardfeed-node/tests/node/uploads.rs`.
