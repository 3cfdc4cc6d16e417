# A restored relay lost notices

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** After a relay was restored, an offline author never got a reply, a like or a follow.

**Cause:** The sender deleted a notice at the first receipt, so the relay's inbox was its only copy.

**Fix:** A device keeps its last 512 confirmed notices, and sends them again to a relay whose store it has not seen.

**Test:** `notices_are_sent_again_to_a_relay_that_lost_them`.
