# A receipt that a crash interrupted was never requested again

**Found by** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom.** A delivered message stayed unconfirmed, and the group waited for `delivery`.

**Cause.** Attempts were only in memory, and members with equal digests get no circuit.

**Fix.** Each new link requests a receipt for every topic that has unconfirmed writes and another possible holder. If the holder
returned instead, the next attempt could be 34 minutes away, so a forwarder that gains a subscriber tells the ports whose last
attempt found none.

**Test.** `receipt_is_requested_again_after_a_crash` in `crates/shardfeed-node/tests/node/receipts.rs`. Also
`receipt_arrives_when_the_holder_returns_much_later`.
