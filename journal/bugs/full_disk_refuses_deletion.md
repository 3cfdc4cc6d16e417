# A full disk refused the deletion of an entry

**Status:** fixed for a data directory, within the limit below.

**Symptom.** `DELETE /v1/entries/ID` returned 507, although deleting must need no free space.

**Cause.** A tombstone is a write, and only a lower storage budget released `store.reserve`.

**Fix.** A refused deletion shrinks the reserve by 512 KiB and is repeated, for up to 4 MiB in total. In the script, one step covered 20 deletions. The reserve is refilled once there is space.
Releasing all of it was rejected: other writes would take the space that a lower budget needs.

**Limit.** Once that part is used up, or if there was never room for a reserve, a deletion still returns 507. A browser's store has no such file.

**Test:** `tests/reproductions/fixed/full_disk_refuses_deletion.py`.
