# A configured address cancels a relay's required key

**Found by:** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom:** A relay was saved as `KEY@host:port` and also configured as `host:port`. After a restart, the device accepted another
key there and sent it its follows.

**Cause:** Each start added the configured address again and overwrote the saved requirement.

**Fix:** A configured address without a key keeps the requirement of a saved peer. Adding the plain address through the API still
drops it, because the user then asks for that.

**Test:** `tests/reproductions/fixed/configured_peer_drops_required_key.py`.
