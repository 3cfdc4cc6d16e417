# A device misses a group message in one simulation

**Status:** open; not traced.

**Found by:** simulation seed 7112348 at 9f83b5f3. 7a91121 passes it, so it may be a regression.

**Symptom:** after many wipes, recoveries and revocations, one device lacks the first message of a group that three others show. The script was not reduced.

**Test:** `tests/reproductions/open/simulated_device_misses_group_message.py`, which is expected to fail.
