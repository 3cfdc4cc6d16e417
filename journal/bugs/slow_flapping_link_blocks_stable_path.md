# A slowly flapping link blocks a stable path

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** as flapping_link_blocks_stable_path, but the phone's direct link to the relay is slow and is reset 12 s after each
connection. The phone also has a stable, fast path through a neighbour. The phone and a friend each write a post and a group
message: 60 kB each at 32 kbit/s, or 15 kB each at 8 kbit/s. With --control the direct link is down. Result: 7 of 8 entries are
missing after 90 s. 2 of 2 runs. fc745e9 fails too.

**Cause:** FlapDamper::remove_link in crates/shardfeed-sync/src/router/topology/flaps.rs counts only links that close
within STABLE_LIFETIME (10 s), whether or not they completed a transfer, so each connection becomes the parent.

**Fix:** A link that closes within 60 s has flapped, and the next is a fallback edge for twice that lifetime, between 10 and 60 s.
The cost: after two quick restarts of a relay, the phones of a LAN forward over one of their links to it for up to 60 s instead of 10 s.

**Test:** `tests/reproductions/fixed/slow_flapping_link_blocks_stable_path.py` and
`groups::paths::a_slow_link_that_flaps_slowly_does_not_block_a_stable_path`
