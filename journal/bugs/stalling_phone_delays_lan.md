# A stalling phone delayed its LAN by 90 s under congestion

**Status:** fixed for backlogs of up to about 64 KiB. A larger one waits in proportion to its size.

**Found by:** an independent check of the documented shortfalls at fc745e9, by a model that wrote none of the code.

**Symptom:** While the relay was congested, a phone waited 90 s for a neighbour that held a claim and delivered nothing, and 90 s more if the next holder did the same.

**Cause:** `compute_wait_deadline` used a constant, because a constant of 30 s had caused [175 MB of second copies](../saturation.md#valley-storm).

**Fix:** The wait is 20 s, or twice the duration of the phone's own fetches, plus the claim's size at 8 KiB/s. It starts again whenever a reply from the holder's link
completes another claim, which is the only sign of progress that a holder cannot forge. It still continues while the phone's own fetches occupy its link, and
otherwise still ends after 90 s. Two stalling holders in a row now cost a claim of 4 KiB under 45 s.

A stalling phone behind a link that keeps delivering other channels can still use the 90 s. The cost is a second fetch where an honest holder is over twice as
slow as the waiting phone, and its link delivers nothing else. That cost was not measured in a scenario when the change was made.

**Test:** `router::tests::lan::a_holder_that_delivers_nothing_delays_a_phone_by_under_45_s_under_congestion` and
`deliveries_from_another_neighbour_do_not_extend_the_wait_for_a_stalling_holder`. `a_phone_waits_for_a_slow_holder_only_while_its_relay_is_congested` required
the faulty wait for a claim of 4 KiB. That wait of 55 s cannot be restored, because the phone cannot tell it from a stalling holder. It now requires 20 s for 4 KiB and 55 s for 400 kB, and `a_phone_waits_under_congestion_while_the_holder_delivers_other_groups` covers small claims.
`a_holder_that_delivers_nothing_delays_a_large_claim_by_under_60_s_under_congestion` is expected to fail.
