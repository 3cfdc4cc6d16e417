# A device does not flag a fork in one simulation

**Status:** open; not traced.

**Found by:** simulation seed 7104672 at 9f83b5f3.

**Symptom:** A relay flags a fork of a user's public shard, and one of that user's devices does not. The device had a full disk, and the relay was wiped. 7a91121 fails the same seed, but not the reduced script.

**Test:** `tests/reproductions/open/simulated_device_misses_fork.py`, which is expected to fail.
