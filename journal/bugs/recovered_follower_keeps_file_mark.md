# A public file stays marked after its only keeper, a follower, lost it

**Status:** open.

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** `stored_elsewhere` stays set after the follower's phone is revoked, or is restored from a backup that predates the
follow.

**Cause:** `Keeper::Device` does not name the device, so the author depends on a loss notice. No remaining device knows whose
files the phone kept.

**Fix:** None was implemented. A notice to every followed user at a revocation was rejected: it overflows the outbox of 512
recipients, and does not cover the restore. The author has to check such keepers again, and tell a lost one from one that is
offline.

**Test:** `tests/reproductions/open/recovered_follower_keeps_file_mark.py`, an expected failure.
