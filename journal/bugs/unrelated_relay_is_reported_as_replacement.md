# An unrelated node is reported as the replacement of a relay

**Status:** open.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** another node takes a moved relay's first address. At the relay's next outage, `doctor` prints the command that pins that node's key.

**Cause:** Engine::record_foreign_keys in crates/shardfeed-node/src/engine/failover/moves.rs (b542811) recognizes an unrelated
key only if the first address was dialled while the relay answered. A member that stays connected first dials it during the outage.

**Fix:** none was tried. b542811 causes it; without that change, a relay that is replaced at its first address is not reported.

**Test:** `tests/reproductions/open/unrelated_relay_is_reported_as_replacement.py`, which is expected to fail.
