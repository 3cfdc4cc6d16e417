# A parent waited for a relay's acknowledgement without a timeout

**Found by** reading, after `valley-storm` had left six devices without one group.

**Symptom.** Once the update counts of two relays differed, their digests of that channel were never compared again.

**Cause.** Backhaul ports had no timeout. For other ports, the timeout overwrote the parent's count, so a port that was only slow disagreed afterwards.

**Fix.** A relay's port is repaired after 40 s on an idle link, and after 120 s otherwise. The timeout records an offset, and both counts are accepted. The large scenario was not run again.

**Test.** `router::tests::failover::a_relay_whose_update_count_differs_is_still_repaired`
