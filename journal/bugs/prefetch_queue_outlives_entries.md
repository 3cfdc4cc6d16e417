# The prefetch queue kept the files of deleted posts

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** The label said "Files to fetch" at every start.

**Cause:** Only a successful download removed a file.

**Fix:** A file leaves the queue, which is now the node's, with the last entry that names it.

**Test:** `an_unavailable_file_is_retried_until_its_message_is_deleted` in `crates/shardfeed-node/tests/node/groups/file_prefetch.rs`.
