# Revoking a primary cut off a retired device

**Status:** fixed.

**Found by** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom.** After a recovery, a user retired the tablet and revoked the lost phone. In a group in which the new primary had not seen the tablet's log, its messages were declined for good.

**Cause.** The revocation of a former primary cuts every device that it does not confirm, and a handover trusted only a sender without a cut-off.

**Fix.** A sender whose retirement a primary that is not revoked has signed is trusted unless its user was excluded. The receiver witnesses its messages, so they are marked `late`.
Its membership operations stay beyond the cut-off, and its invitees wait for an admin.

**Test.** `tests/reproductions/fixed/revoking_primary_cuts_off_retired_device.py`.
