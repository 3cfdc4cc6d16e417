# A restored relay lost a request to join

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** The admin never listed the request.

**Cause:** A request is a notice, which its sender deleted at the first receipt.

**Fix:** That of [restored_relay_loses_notices](restored_relay_loses_notices.md).

**Test:** `tests/reproductions/fixed/restored_relay_loses_join_request.py`.
