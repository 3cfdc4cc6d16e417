# Each write of a refused author repeated its deletion proofs

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** After 500 deletions, each short post and each reconnect cost 212 kB.

**Cause:** The head of a refused log never advances, so the author sent every proof above it. The relay's markers for those proofs
made it appear ahead, so the author also pulled them back.

**Fix:** The responder matches its tombstones with the markers in the summary. It sends no proof for those, and they do not count
as being ahead. The summary still costs some bytes per deletion in each pull.

**Test:** `refused_write_repeats_no_deletion_proof` in `crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
