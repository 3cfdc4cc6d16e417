# An honest node builds a batch above the limit

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** After several hundred deletions in one long run, every peer disconnected the relay that served the log, and its
bundles were refused.

**Cause:** The first step of a batch was not checked against the limit, and could hold 64 KiB of proofs and a run. A certificate
with a large root entry in front of a run had the same effect.

**Fix:** A run, an excerpt or a proof that does not fit behind what precedes it starts the next batch.

**Test:** `replica::bounds::long_run_behind_deletion_proofs_stays_within_the_batch_limit` and
`long_run_behind_a_large_certificate_stays_within_the_batch_limit`.
