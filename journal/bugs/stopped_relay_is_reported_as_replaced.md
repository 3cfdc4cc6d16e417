# A stopped relay is reported as replaced

**Status:** fixed.

**Found by:** an independent check at 4d696d3, by a model that wrote none of the code.

**Symptom:** If another node answers at a relay's `public_address`, a stopped relay is listed with `key_changed`, and `doctor` advises accepting that node's key. 0.3.0 does not have this bug.

**Cause:** `find_replacement` accepted every announced address. Likewise, another node at the first address of a relay that had
moved was reported as its new key.

**Fix:** Only the address at which the relay last answered can show a new key. The peer list describes the link to the pinned key
while another node has the first address.

**Test:** The last two tests in `crates/shardfeed-node/tests/node/relay_moves.rs`, and
`tests/reproductions/fixed/stopped_relay_is_reported_as_replaced.py`.
