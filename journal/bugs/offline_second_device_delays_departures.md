# An offline second device delays departures by a day

**Status:** open.

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** Without a relay and with the user's other device off, an admin's departure and a decline reach no member for 24 hours. A new invite code is refused meanwhile.

**Cause.** A regression from the fixes of `stale_departure_expels_members` and `stale_decline_leaves_group`: both wait for a sync of the user's settings.

**Fix.** None. A device that is off cannot be told from one that has accepted the invitation or added members elsewhere. Undoing the wait was rejected, because the earlier bugs deleted messages and expelled members.

**Test.** `tests/reproductions/open/offline_second_device_delays_departures.py` is expected to fail.
