# An upgrade leaves a revoked device's fork unsettled

**Found by** an independent check of devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom** Upgraded nodes hid a post within the cut-off, which a new follower showed.

**Cause** A fork was settled only when a cut-off or a branch changed.

**Fix** The migration to store version 4 applies the cut-off of each forked public log.

**Test** `tests/reproductions/fixed/upgrade_leaves_revoked_fork_unsettled.py`.
