# A second move of a relay cut off its members

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** Members left the current address as soon as they learned the next one.

**Cause:** They knew it only from the relay info, which the announcement replaced.

**Fix:** A node stores the address at which a moved relay last answered, dials it first among the alternatives, and keeps the peer that owns the link.

**Test:** `a_device_keeps_the_current_address_while_a_second_move_is_announced`.
