# A handover dropped the messages of an author who was excluded later

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** A stale admin excluded an author whose messages only a leaver held. The admin discarded them and confirmed the
handover.

**Cause:** A leaver cannot witness, and a batch beyond the cut-off counted as stored. A sender that knew of a cut-off at 0 did not
even offer the log.

**Fix:** An offer carries the sender's accepted sequence. The receiver stores that prefix and witnesses it, once per sending
device. The word of an excluded member or a revoked device does not count, because two of them could keep writing for each other.

**Test:** `receiver_witnesses_what_a_leaver_accepted_before_an_exclusion` and
`leaver_offers_a_log_that_is_cut_at_zero_before_its_witness`.
