# Confirming a device applied a deletion that the user had ignored

**Status:** fixed before a release.

**Found by** an independent check of removal, by a model that wrote none of the code.

**Symptom.** The user ignored a suspended device's deletion and then confirmed the device. Every node erased the post.

**Cause.** An ignored deletion stays without effect only through the device's cut-offs, and a confirmation ends those. Followers cannot read the decision.

**Fix.** Ignoring needs a device that can no longer be confirmed, as keeping a single entry does. Both fail with `suspension_undecided` before that.

**Test.** `deletion_of_a_suspended_device_is_ignored_only_after_its_revocation`, and `tests/reproductions/fixed/confirmation_applies_ignored_deletion.py`.
