# Discovery missed a healed LAN

**Found by:** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom:** After a partition of 130 s, two phones found each other only 122 s later.

**Cause:** mdns-sd doubles its query interval up to an hour.

**Fix:** The browse restarts every minute, which costs 6 multicast queries a minute.

**Test:** `tests/reproductions/fixed/mdns_misses_healed_lan.py`.
