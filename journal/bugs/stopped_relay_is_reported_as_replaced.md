# A stopped relay is reported as replaced

**Status:** open; no fix was attempted.

**Found by:** an independent check at 4d696d3, by a model that wrote none of the code.

**Symptom:** If another node answers at a relay's `public_address`, a stopped relay is listed with `key_changed`, and `doctor` advises accepting that node's key. 0.3.0 does not have this bug.

**Cause:** By reading, `find_replacement` accepts every announced address, not only one at which the relay has answered.

**Test:** `tests/reproductions/open/stopped_relay_is_reported_as_replaced.py`.
