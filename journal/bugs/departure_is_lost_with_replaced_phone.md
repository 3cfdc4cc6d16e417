# A departure was lost with a replaced phone

**Status:** fixed, except for an admin that announced no head: it never used its rights, or left with an earlier release.

**Found by** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom.** The only admin left while the members were offline, recovered on a new phone and removed the old one. It stayed the only admin on the roster.

**Cause.** Only a device with epoch keys appended another device's departure, and no member accepts a removed device.

**Fix.** The primary appends a departure that a removed device shared, unless a member answers with its notice. A user's only device publishes its announced heads when it leaves,
so that a stale member's view voids no addition. Cost: one keyring entry per such departure, and after the removal of a device the primary asks once about each group that this device left.

**Test.** `tests/reproductions/fixed/departure_is_lost_with_replaced_phone.py`, and `recovered_device_delivers_a_departure_without_voiding_additions` in `crates/shardfeed-node/tests/node/groups/departures.rs`.
