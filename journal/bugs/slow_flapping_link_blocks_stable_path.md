# A slowly flapping link blocks a stable path

**Status:** open.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** as flapping_link_blocks_stable_path, but the phone's direct link to the relay is slow and is reset 12 s after each
connection. The phone also has a stable, fast path through a neighbour. The phone and a friend each write a post and a group
message: 60 kB each at 32 kbit/s, or 15 kB each at 8 kbit/s. With --control the direct link is down. Result: 7 of 8 entries are
missing after 90 s. 2 of 2 runs. fc745e9 fails too.

**Cause:** By reading: FlapDamper::remove_link in crates/shardfeed-sync/src/router/topology/flaps.rs counts only links that close
within STABLE_LIFETIME (10 s), whether or not they completed a transfer, so each connection becomes the parent.

**Fix:** None was tried.

**Test:** `tests/reproductions/open/slow_flapping_link_blocks_stable_path.py`, which is expected to fail.
