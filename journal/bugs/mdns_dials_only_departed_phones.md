# Discovery dialled only phones that had left

**Found by:** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom:** The last two of 24 phones linked only after 110 s.

**Cause:** The choice of 8 services ignored failed dials.

**Fix:** Each failing one adds a spare service, and failing spares are replaced every 2 s.

**Test:** `tests/reproductions/fixed/mdns_dials_only_departed_phones.py`.
