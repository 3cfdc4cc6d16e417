# A departure was lost with a replaced phone

**Status:** fixed, except for a user that left with an earlier release.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The only admin left while the members were offline, recovered on a new phone and removed the old one. It stayed the only admin on the roster.

**Cause.** Only a device with epoch keys appended another device's departure, and no member accepts a removed device.

**Fix.** The primary appends a departure that a removed device shared, unless a member answers with its notice. A user's only device publishes its announced heads when it leaves,
so that a stale member's view voids no addition. A report follows them, also if there are none, and the primary waits for it.
An earlier release published neither, and nothing else shows which additions a stale member lacks, so the primary appends no such departure.

Cost: one keyring entry per such departure, and after the removal of a device the primary asks once about each group that this device left.

**Test.** `tests/reproductions/fixed/departure_is_lost_with_replaced_phone.py`, and `recovered_device_delivers_a_departure_without_voiding_additions` and
`recovered_device_delivers_the_departure_of_an_admin_that_used_no_rights` in `crates/shardfeed-node/tests/node/groups/departures.rs`.
`tests/reproductions/open/earlier_departure_is_lost_with_replaced_phone.py` is expected to fail.
