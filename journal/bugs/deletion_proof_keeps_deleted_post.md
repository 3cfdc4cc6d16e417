# A deletion proof preserves a later post

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** A carrier appended a post to the proof of an earlier deletion. After the author deleted that post, the relay and new
followers had its text on disk.

**Cause:** A proof was stored and exported as received.

**Fix:** The import replaces everything after the tombstone by digests.

**Test:** `replica::deletion::deletion_proof_keeps_no_payload_that_follows_its_tombstone`.
