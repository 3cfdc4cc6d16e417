# The departure of a joining device is lost with its phone

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** A user accepts a code, leaves while still `joining`, and recovers on a new phone. It stays on the roster, and every new code gets status 403.

**Cause:** A recovered device repeats a departure only with the leaving device's report, which a device without keys did not write.

**Fix:** A joining device that leaves publishes the report too, after every head that it knows. The primary then appends what that device would have appended. Cost: one keyring entry. b5a60e6 had repeated such a departure without a report, which expelled members.

**Test:** `tests/reproductions/fixed/departure_of_joining_device_is_lost_with_replaced_phone.py`, and `recovered_device_delivers_the_departure_of_a_joining_device` in `crates/shardfeed-node/tests/node/groups/departures.rs`.
