# Uncharged records of a stranger evict admitted users

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** 43 kB of tombstones took 20 MB on a relay, and 180 kB of device proofs 24 MB, past the author's quota. The relay
evicted its admitted user for good.

**Cause:** Records were charged to nobody and survived an eviction. Each deletion proof held the digests of the rest of its run,
and each certificate a copy of its root entry.

**Fix:** A user's records count against the user's quota, at one more query per record written. The tombstones of a run share one
record of digests. An eviction deletes proofs, pending tombstones and orphans. The quota is checked after each stored certificate.
Sharing root entries between certificates was rejected: the code that lists certificates holds a copy for each, so only charging
the copies bounds its memory.

**Test:** `replica::bounds::proofs_of_one_run_take_linear_space_that_is_charged_and_evicted` and
`certificates_count_against_the_quota_within_their_batch`.
