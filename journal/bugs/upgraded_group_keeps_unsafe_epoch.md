# An upgraded group kept an unsafe epoch

**Status:** fixed.

**Found by:** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Under 0.3.0, a demotion had voided an addition. After the upgrade, members and mirrors served that invitee until somebody wrote in the group.

**Cause:** A group of an earlier release was reviewed only before a write or after a change, so its data channel and bundles kept the stored epoch.

**Fix:** The first start computes the roster of each such group, and reviews those whose epoch is no longer safe. On a full disk it drops the epoch
in memory, and the next start repeats the pass. Cost: that start verifies every membership log once, also on a relay.

**Test:** `tests/reproductions/fixed/upgraded_group_keeps_unsafe_epoch.py`.
