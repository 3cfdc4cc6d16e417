# A joiner that restarted early waited for the history for good

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** `waiting_for` stayed `history` although the device listed all messages.

**Cause.** Its attempts to confirm the history were only in memory, and equal digests open no circuit.

**Fix.** Each new link requests a receipt for every group that awaits its first sync.

**Test.** `joiner_that_restarts_at_any_time_stops_waiting_for_the_history` in `crates/shardfeed-node/tests/node/receipts.rs`.
