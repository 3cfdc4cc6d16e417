# A device with a stale roster skipped the handover

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** A laptop that left on its sibling's setting deleted the only copy at once, although the sibling had invited a
newcomer.

**Cause:** `is_last_member` trusted a roster without other members on any device whose departure was not pending.

**Fix:** A roster is empty only with the own user's departure. Otherwise the device waits for `GroupEmpty`, which a sibling may
send too. Cost: the other devices of a sole member purge only after they meet the leaving device or a mirror.

**Test:** `device_that_left_on_a_setting_delivers_to_a_member_that_its_empty_roster_lacks`.
