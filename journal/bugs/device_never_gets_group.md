# Devices never got one group after a storm

**Status:** the known causes are fixed, and no test shows another. It is not confirmed at full size.

**Found by:** the scenario [`valley-storm`](../saturation.md#undelivered-entries), in five runs.

**Symptom:** Six devices lacked one group on an idle network. In another run it was a public topic.

**Cause:** Two faults left the update counts of a child and its parent different, and the parent [waited for a relay's acknowledgement](relay_port_never_times_out.md) without a timeout.
The public topic is still unexplained.

**Fix:** Those three were fixed earlier. The wait now ends after 60 s for a device, after 120 s for a phone that forwards, and after 40 to 120 s for a relay, counted from the
last acknowledgement. A new fault in the counts would therefore delay a group beyond 60 s, but not for good.

A new randomized test has three relays and seven phones, with four groups and four public topics, while phones move and links flap or stall. It models a relay's
link sessions as an exchange of sets. All topics converged within 60 s, three times per seed, in 6,000 of 6,000 seeds. The earlier test of moves between busy relays passed 3,000 seeds.

The failure of the router's churn test at seed 345 is [unrelated](churn_test_samples_a_moving_tree.md).

**Test:** `router::tests::flapping::phones_that_move_over_flapping_links_get_every_group_and_public_topic` and `router::tests::failover`. `SHARDFEED_ROUTER_SEEDS` sets their number of seeds.
