# A mirror replacement under load delays a sleeping phone by one wake

**Status:** open. Two attempts failed.

**Found by:** the scenario [`relay-replacement`](../relay-replacement.md#what-still-fails), in one of four runs.

**Symptom:** After a replacement, a phone that wakes for 10 s lacks the new roster, a message or its receipt. Six simulated phones that sleep without `suspend` show it only
under load. Of 16 variants, none fails while each node's input waits up to 150 ms, 3 fail at 300 ms and 14 at 600 ms. At 600 ms, all have everything within 60 s.

**Cause:** The steps are sequential: a link, a control session of one phone with the mirror, sessions of the others with that phone, the new epoch's channel, its repair,
and a receipt. Each takes several round trips. The traces of one phone and the mirror at 300 ms show no timeout.

**Fix:** None was kept. Letting a port serve 16 circuits instead of 2 left 9 of 16 failing, also with a `divergence_timeout` of 100 ms, and puts more load on a phone's upload.
A second attempt also removed the waits between the steps: 50 ms for `divergence_timeout` and between rounds, no limit on a partner's circuits, and receipts after a tenth of
their delays. That left 4 of 16 failing, all with phones on a LAN and a sleeping admin. Those waits are what lets updates in flight arrive without a circuit.
Not tried: carrying the removal in an update, or keeping the old epoch, which would save the control sessions but lets a removed mirror stay on the channel.

The 11 deliveries of 64 to 65 s in one run of [`sleeping-phones`](../sleeping-phones.md#full-runs) were not reproduced. Phones that return after random sleeps and crashes of relays
had every message, post and receipt within 60 s in 160 of 160 seeds. The new tests found [another late receipt](sleeping_neighbour_delays_receipt.md), which is fixed.

**Test:** `groups::sleeping_phones::mirror_replacement_delays_roster`, expected to fail, and the other tests of that module. `SHARDFEED_SLEEP_SEEDS` sets their number of seeds.
