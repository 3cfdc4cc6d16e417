# A device that a thief retired between two revocations kept its authority

**Status:** fixed if one primary makes both revocations.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** The user revoked a laptop, the thief retired its tablet, and the user revoked the stolen phone. The tablet's later invitation admitted the thief's account.

**Cause.** The first revocation confirmed the tablet, which was live, and the retirement avoided the suspension.

**Fix.** When the user revokes a device, the primary names cut-offs for each device that it had confirmed, that the revoked one linked, and that another device retired.
Cost: such a device keeps its unsent messages to itself, also if it is honest. A confirmation by an earlier primary stays, as does the authority of a device whose retirement has no cut-offs in the group yet.

**Test.** `tests/reproductions/fixed/device_retired_between_revocations_keeps_authority.py`.
