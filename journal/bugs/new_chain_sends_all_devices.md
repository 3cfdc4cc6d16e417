# A new chain sent every device to all followers

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a recovery that started a new chain for a root of 1,000 entries, a new follower fetched 700 kB instead of 6 kB.

**Cause.** Every device that the losing branch changed was tracked, and got a status head for all subscribers.

**Fix.** Beyond 16 entries, the certificate of a device without logs has a head that only holders of the whole root replicate. It applies as soon as
that device is tracked. Devices that a revocation of the lost primary suspends still get a head each.

**Test.** `new_chain_does_not_send_every_device_to_followers` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
