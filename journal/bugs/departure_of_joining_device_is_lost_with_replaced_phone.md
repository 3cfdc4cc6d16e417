# The departure of a joining device is lost with its phone

**Status:** open.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** A user accepts a code, leaves while still `joining`, and recovers on a new phone. It stays on the roster, and every new code gets status 403.

**Cause:** By reading: a recovered device repeats a departure only with the leaving device's report, which a device without keys does not write.

**Fix:** b5a60e6 repeated such a departure without a report. That expelled members, so 56d9c562 narrowed it. Nothing else was tried.

**Test:** `tests/reproductions/open/departure_of_joining_device_is_lost_with_replaced_phone.py`, which is expected to fail.
