# `suspend` did not wait for attachments

**Found by** an independent check of the clients and bindings at fc745e9, by a model that wrote none of the code.

**Symptom.** It returned within a second, and a follower got the post without its photo.

**Cause.** It checked only the receipts of entries and the send queues.

**Fix.** It also waits for each own file without a keeper, until seven attempts have found none. It does not wait for writes that
no other node may store, such as the settings of a user with one device and no mirror, for which it had always used its whole
timeout.

**Test.** `suspension_waits_until_an_attachment_is_stored_elsewhere` in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
