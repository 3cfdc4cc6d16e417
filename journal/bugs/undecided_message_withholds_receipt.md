# An undecided message withholds the receipt of a kept one

**Status:** open.

**Found by** reading the handover's receipts, then reproduced on the simulated network.

**Symptom.** An excluded member hands over two late messages, and an admin keeps one. Every member shows it, but its author still labels both "Only on this device".
By the code, a revoked device does the same. The label understates the delivery, and no data is lost.

**Cause.** A handover has one receipt. `WithoutLateEntries` says neither which entries were declined or are undecided, nor which files were omitted, so the sender confirms none.

**Fix.** None was built. An offer that gets no request shows that the receiver stores a log, but not how much of it is accepted, and a member that leaves passes on no log of which it has accepted nothing.
The receipt would have to name the accepted sequence of each log, which changes the wire format.

**Test.** `kept_message_is_stored_elsewhere_while_another_is_undecided` in `crates/shardfeed-node/tests/node/groups/delivery_states.rs` is expected to fail.
