# A revocation after a departure left messages undelivered

**Status:** fixed before a release.

**Found by** an independent check of removal.

**Symptom.** A user left a group and then revoked a tablet with an unsent message. No member showed or listed it, and the tablet waited for ever.

**Cause.** A receiver stores a revoked device's messages only beyond a cut-off, and a primary that has left names none.

**Fix.** The [departure's cut-offs apply](../device-trust.md#a-revocation-after-the-membership), and an admin decides on the rest.

**Test.** `admin_decides_on_the_message_of_a_device_revoked_after_the_departure`.
