# A removed device failed to open an invitation

**Status:** fixed.

**Found by** the error logs of simulations with frequent device changes, at 0fe6f77.

**Symptom.** A device that was no longer live logged `cannot prepare a commit: this user was excluded from group`. It listed the invitation without its preview, and skipped the other envelopes of that step.

**Cause.** `receive_envelope` published the invitation in the user's settings, which such a device cannot write.

**Fix.** It stores the invitation and its removed parties, and publishes neither.

**Test.** `retired_device_opens_an_invitation_without_publishing_it` in `crates/shardfeed-node/tests/node/groups/devices.rs`.
