# A device that a thief retired can suspend a member

**Status:** fixed.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** After the stolen phone's revocation, the thief's retired tablet excludes a member and connects. The member is suspended on every roster.

**Cause.** `apply_removed_device_transfer` takes all operations of a retired device, and an exclusion beyond a cut-off stays in force as a suspension.

**Attempt.** Taking only other users' operations from a retired device with cut-offs, as from a revoked one, was built, and the script passed. It was not kept: members cannot tell the thief's tablet from an honest one,
whose undelivered exclusion would be dropped without notice, so that the excluded user would keep getting keys. That consequence follows from the code and was not run.

**Fix.** The tablet is revoked with the phone, so members take none of its operations. It lists the exclusions that they lack, so that an honest user can repeat them. See [device-trust.md](../device-trust.md).

**Test.** `tests/reproductions/fixed/device_retired_by_thief_suspends_member.py`.
