# The last holder of a key left without opening it

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** A successor waited for `key` for good, because the mirror's package was sealed only to users who had left.

**Cause:** The leaver got the package in the session that delivered its departure, and discarded the keys because it was no longer
active.

**Fix:** A leaver stores the keys until its handover ends, so its offer includes them. A mirror whose packages no remaining member
can open names their devices, and the sender seals again. That alone failed: the departure can reach the mirror through the successor.
Giving the package to a removed party would break the promise of secrecy. Instead, earlier leavers, who keep their secrets,
answer an open request at their removal checks. The key is still lost if none of them comes online within those six days.

**Test:** `leaver_seals_a_key_again_that_only_it_can_open` and `former_member_supplies_a_key_that_no_member_can_open`.
