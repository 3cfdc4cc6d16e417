# A repeated send kept the file of a deleted post

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** A client repeated an upload and its idempotent publication. After the deletion of the post, the file stayed and was
served.

**Cause.** The second upload counted as awaiting an entry, and the replayed publication wrote none.

**Fix.** A replayed publication attaches its repeated uploads, and releases them if the entry is already deleted.

**Test.** `repeated_send_leaves_no_copy_of_a_deleted_file` in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
