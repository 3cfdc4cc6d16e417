# A relay never fetched an evicted user again

**Status:** fixed.

**Found by:** simulation seed 7103689 at 9f83b5f3. 7a91121 fails the reduced script too.

**Symptom:** a relay evicted a user, who then recovered on a new device. After its budget was raised, it never got that user's logs from its neighbouring relay.

**Cause:** the neighbour had pulled the evicting relay's state without gaining anything, and declined that state from then on. A decline names no state of its own,
so the relay never learned that it was behind.

**Fix:** a relay advertises a topic when a neighbouring relay ends its refusal of it. Clearing the declined states on the evicting relay did not help.

**Test:** `crates/shardfeed-lab/tests/lab/scripts/simulated_relay_misses_public_entry.ron`.
