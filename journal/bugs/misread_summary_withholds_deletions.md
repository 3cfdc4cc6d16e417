# A misread summary kept a refused author's deletions from a relay

**Status:** fixed.

**Found by:** one failure of `no_limit_refuses_the_deletion_of_a_stored_post`, and then a run of it with 300 seeds, of which one
failed.

**Symptom:** A relay at an author's quota kept two deleted posts for the rest of the session.

**Cause:** The test is deterministic, but any change of the random draws gives it other ids. A short summary is occasionally
misread, which differing digests normally reveal. A refusal explained the difference instead, so no exact pull followed.

**Fix:** A pull that names a refusal is repeated exactly if it still gets refused records, or if the peer reports that the
requester is ahead. Repeating every such pull was tried first; it failed `refused_write_repeats_no_deletion_proof`. A misreading
with neither symptom still lasts until the heads or the session's salt change.

**Test:** That test with seed 31, in `crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
