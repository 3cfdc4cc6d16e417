# A stale leaver reported a group as empty

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** Two leavers deleted confirmed messages while a newcomer remained.

**Cause:** `GroupEmpty` counted both sides' users as gone, although neither side held one of the departures, and so that user's
last additions.

**Fix:** The receiver counts its own user as gone only with its departure. `GroupEmpty` says whether the sender's user is still
listed, and the sender then applies the same rule.

**Test:** `leavers_do_not_report_a_group_as_empty_without_every_departure`.
