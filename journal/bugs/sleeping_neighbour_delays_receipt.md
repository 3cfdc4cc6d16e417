# A phone that had just fallen asleep delayed a receipt by one wake

**Status:** fixed.

**Found by:** the first simulated test of phones that sleep without `suspend`, in 1 of 40 seeds.

**Symptom:** An author had no receipt at the end of a wake of 10 s, although the mirror was reachable and had its message.

**Cause:** A member on the same relay stored the message and was then frozen, with its link open. As the relay's only port with the author's digest, it got every
receipt circuit until its link closed, although the relay had marked it as silent.

**Fix:** A circuit toward another subscriber goes to the parent if the selected port is silent. That also applies to repairs that a child sends outward. A root still tries the silent port.

**Test:** `router::tests::repairs::a_receipt_circuit_passes_a_nearer_subscriber_that_has_fallen_asleep`, and seed 8 of
`groups::sleeping_phones::each_wake_brings_what_the_relays_held_while_other_phones_fall_asleep`.
