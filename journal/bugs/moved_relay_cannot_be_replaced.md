# A relay that had moved could not be replaced

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** `doctor` reported only `connection_refused` at the first address.

**Cause:** The key mismatch belonged to a failover peer that is not listed.

**Fix:** The listed peer reports it. Accepting the key keeps the moved address.

**Test:** `a_device_reports_and_accepts_the_new_key_of_a_moved_relay` and `tests/reproductions/fixed/moved_relay_cannot_be_replaced.py`.
