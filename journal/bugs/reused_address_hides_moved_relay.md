# Another relay at the old address hides a moved relay

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** A member that added its relay as `HOST:PORT` and followed its move links only to the other relay after a restart, and its posts do not reach the moved one.

**Cause:** A link with a changed key does not set `is_failing`, so `update_failover` does not select `moved_address`.

**Fix:** If a relay has a `moved_address` and its first address presents another key, the node dials its alternatives as well.

**Test:** `tests/reproductions/fixed/reused_address_hides_moved_relay.py`.
