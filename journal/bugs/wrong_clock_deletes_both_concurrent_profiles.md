# Two devices with wrong clocks deleted both of their profiles

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** Two devices edited the profile offline, with clocks 3 hours behind and 2 days ahead. Afterwards the user had no profile. A regression since fc745e9.

**Cause:** A device deleted the other profiles if its own was the newest by order time, which differs between devices.

**Fix:** The last profiles of the logs are compared by signed timestamp and id, on which all devices agree. Exactly one of them deletes.

**Test:** `tests/reproductions/fixed/wrong_clock_deletes_both_concurrent_profiles.py`.
