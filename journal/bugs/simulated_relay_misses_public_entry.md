# A relay misses a public entry in one simulation

**Status:** open; not traced.

**Found by:** simulation seed 7103689 at 9f83b5f3.

**Symptom:** After healing, one of three relays that are linked only through phones lacks an entry of a public log. 7a91121 passes the script, which may be a matter of timing.

**Test:** `tests/reproductions/open/simulated_relay_misses_public_entry.py`, which is expected to fail.
