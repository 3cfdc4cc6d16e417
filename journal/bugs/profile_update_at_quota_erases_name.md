# A refused profile erased the earlier one

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** A relay and a follower held no profile of an author who had changed it above `author_bytes_max`.

**Cause:** The tombstone of the replaced profile was exempt from the quota, and its replacement was not.

**Fix:** A sender withholds the proofs that follow a refused profile while the author has a current profile that the receiver
refuses. Deleting that profile releases them.

**Test:** `profile_stays_while_its_replacement_is_refused_and_not_deleted` in
`crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
