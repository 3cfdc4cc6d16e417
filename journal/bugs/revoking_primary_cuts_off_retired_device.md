# Revoking a primary cut off a retired device

**Status:** fixed.

**Found by** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom.** After a recovery, a user retired the tablet and revoked the lost phone. In a group in which the new primary had not seen the tablet's log, its messages were declined for good.

**Cause.** The revocation of a former primary cuts every device that it does not confirm, and a handover trusted only a sender without a cut-off.

**Fix.** The revocation confirms the devices that the user retired on the revoking device. Trusting every retired sender, as 420ce23b did, also [trusted a thief's](device_retired_by_thief_escapes_suspension.md).

**Test.** `tests/reproductions/fixed/revoking_primary_cuts_off_retired_device.py`.
