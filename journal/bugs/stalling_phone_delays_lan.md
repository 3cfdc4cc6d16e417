# A stalling phone delayed its LAN by 90 s under congestion

**Status:** fixed.

**Found by:** an independent check of the documented shortfalls at fc745e9, by a model that wrote none of the code.

**Symptom:** While the relay was congested, a phone waited 90 s for a neighbour that held a claim and delivered nothing, and 90 s more if the next holder did the same.

**Cause:** `compute_wait_deadline` used a constant, because a constant of 30 s had caused [175 MB of second copies](../saturation.md#valley-storm).

**Fix:** A claim has one timeout of 3 s plus its size at 32 KiB/s, and at most 25 s. It then returns to the queue, and a second copy needs the relay's
[credit](../credit.md). An earlier fix, a wait of 20 s plus the size at 8 KiB/s that restarted with each delivery from the holder's link, left claims above 64 KiB waiting for up to 90 s.

**Test:** `router::tests::lan::stalling_holders_delay_a_metered_phone_by_at_most_two_timeouts`, and `a_slow_holder_causes_no_second_fetch_while_the_relay_grants_nothing` for the opposite fault.
