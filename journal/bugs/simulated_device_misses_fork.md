# A device never got a fork proof after its disk was full

**Status:** fixed.

**Found by:** simulation seed 7104672 at 9f83b5f3. 7a91121 fails the same seed.

**Symptom:** a device refused the proof of a fork while its disk was full. It never flagged the fork afterwards, although its relay did.

**Cause:** that of [simulated_relay_misses_public_entry](simulated_relay_misses_public_entry.md), between a device and its relay.

**Fix:** any neighbour advertises a topic when the other ends its refusal of it. That costs one advertisement per topic and link.

**Test:** `crates/shardfeed-lab/tests/lab/scripts/simulated_device_misses_fork.ron`.
