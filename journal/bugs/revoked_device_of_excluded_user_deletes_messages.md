# The revoked device of an excluded user erased messages

**Status:** fixed before a release.

**Found by** an independent check of removal.

**Symptom.** An excluded user revoked a stolen tablet. The tablet handed over a deletion, and every member erased the message.

**Cause.** An excluded user appends no revocation, so the roster showed the tablet as an excluded member's device, whose deletions apply.

**Fix.** The receiver [copies the sender's revocation](../device-trust.md#a-revocation-after-the-membership) before it takes any entry.

**Test.** `deletion_by_the_revoked_device_of_a_former_member_erases_nothing`.
