# An unrelated node is reported as the replacement of a relay

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** another node takes a moved relay's first address. At the relay's next outage, `doctor` prints the command that pins that node's key.

**Cause:** Engine::record_foreign_keys in crates/shardfeed-node/src/engine/failover/moves.rs (b542811) recognizes an unrelated
key only if the first address was dialled while the relay answered. A member that stays connected first dials it during the outage.

**Fix:** While a relay is connected at its moved address, the node dials its first address at intervals that double from 5 s to 5 minutes,
and records a key that answers there as unrelated. That costs 12 dials per hour, and replaces a dial every 8 s once another key had answered.
A node that takes the address after the last dial before an outage cannot be told from a replacement; `doctor` says to accept its key
only if the operator replaced the relay.

**Test:** `a_device_that_stays_connected_recognizes_an_unrelated_node_at_the_first_address` in
`crates/shardfeed-node/tests/node/relay_moves.rs`, and `tests/reproductions/fixed/unrelated_relay_is_reported_as_replacement.py`.
