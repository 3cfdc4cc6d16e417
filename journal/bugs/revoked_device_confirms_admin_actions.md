# A revoked device confirmed an admin's actions

**Status:** fixed.

**Found by** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom.** A device that knew of its revocation answered 200 to hiding a message or setting mirrors, which no member applied.

**Cause.** Those calls checked the user's role, but not the state of the device.

**Fix.** Every call that needs an admin also requires an active device.

**Test.** `tests/reproductions/fixed/revoked_device_confirms_admin_actions.py`.
