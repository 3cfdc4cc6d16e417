# A receipt that a crash interrupted was never requested again

**Found by** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom.** A delivered message stayed unconfirmed, and the group waited for `delivery`.

**Cause.** Attempts were only in memory, and members with equal digests get no circuit.

**Fix.** Each new link requests a receipt for every topic that has unconfirmed writes and another possible holder.

**Test.** `receipt_is_requested_again_after_a_crash` in `crates/shardfeed-node/tests/node/receipts.rs`.
