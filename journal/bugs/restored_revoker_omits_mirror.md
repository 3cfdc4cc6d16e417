# A primary that is restored after a revocation omits the revoked device's mirror

**Status:** fixed.

**Found by** the simulation, seed 8107272.

**Symptom.** A tablet adds a mirror. The primary revokes the tablet, and is at once restored from a backup that precedes both. Its roster lacks the mirror, which it answers as unknown, and the mirror stays a member in its own view.

**Cause.** Inferred from the trace: the revocation survives in the root, but the addition and the cut-offs that covered it do not survive on the primary. It then takes no addition by the revoked device, which it cannot tell from a thief's.

**Failed attempt.** A primary that had detected a restore kept a barred device's addition if the peer was a mirror. The script then passed. But in a second sequence the tablet added a relay as a mirror
after its revocation and the restore. The primary listed that relay and sent it the ciphertext of a new message, and it did neither without the attempt.
Only the cut-offs that the restore destroyed tell the two additions apart, so the attempt was discarded.

**Fix.** The present primary names the cut-offs again, and then lists the mirror as `unconfirmed` for the user to invite. See [device-trust.md](../device-trust.md).

**Test.** `restored_revoker_lists_the_mirror_of_the_revoked_device_as_unconfirmed` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
