# An evicted author of photos was restored repeatedly

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** An idle author uploaded 19 MB in 130 s.

**Cause:** The size at the eviction included files, and the size that the author reported did not.

**Fix:** A node records whether it evicted files with the logs, and then asks for the size of both.

**Test:** `author_that_was_evicted_with_files_is_restored_only_after_their_deletion` in
`crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
