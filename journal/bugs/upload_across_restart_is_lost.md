# An upload across a restart was confirmed but unreadable

**Found by** an independent check of the clients and bindings at fc745e9, by a model that wrote none of the code.

**Symptom.** `finish` of a `BlobWriter` whose node had been shut down returned an id, and the file lacked its first half.

**Cause.** The writer kept writing to the data directory without its lock. The next start had deleted the temporary file, and
could use its name for another upload.

**Fix.** Every change of a file holds the directory's lock, and fails once the store has released it. `finish` fails with
`Stopped`.

**Test.** `writer_of_a_stopped_node_fails_and_damages_no_upload_of_the_next` in `crates/shardfeed-node/tests/node/uploads.rs`.
