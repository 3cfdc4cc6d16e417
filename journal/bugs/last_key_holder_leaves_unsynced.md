# The last holder of a key left without opening it

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** A successor waited for `key` for good, because the mirror's package was sealed only to users who had left.

**Cause:** The leaver got the package in the session that delivered its departure, and discarded the keys because it was no longer
active.

**Fix:** A leaver stores the keys until its handover ends, so its offer includes them. A mirror whose packages no remaining member
can open names their devices, and the sender seals again. Not covered: a leaver that never meets the mirror before its departure
does.

**Test:** `leaver_seals_a_key_again_that_only_it_can_open`.
