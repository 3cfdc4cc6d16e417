# An upgraded admin's departure expelled a member

**Status:** fixed.

**Found by** an independent check of the fixes to groups after 5727263, by a model that wrote none of the code.

**Symptom.** An admin's laptop was upgraded and left a group on a LAN before it had reached its relay again. The departure went out after 10 s, and voided an addition by the user's phone.

**Cause.** A regression from the fix of `offline_second_device_delays_departures`: the long wait depends on a value that stores of earlier builds lack.

**Fix.** A stored relay info also shows that the device has used a relay. A relay that the user removed before the upgrade does not count.

**Test.** `tests/reproductions/fixed/upgraded_admin_departure_expels_members.py`.
