# A root fork that release 0.3.0 had cleared stayed unflagged

**Status:** fixed.

**Found by:** an independent check of upgrades at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A follower [lost the flag](follow_change_clears_root_fork.md) by narrowing its follow under release 0.3.0, and did not list the fork after the upgrade either.

**Cause:** The fork's marker had stayed, so the fingerprints were equal and no peer sent the proof.

**Fix:** The migration to store version 4 flags each root whose proof is stored. Cost: one scan of the log table.

**Test:** `tests/reproductions/fixed/root_fork_cleared_before_upgrade_stays_unflagged.py`.
