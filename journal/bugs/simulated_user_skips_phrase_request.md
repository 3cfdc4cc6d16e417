# The simulated user ignores a request for the recovery phrase

**Status:** fixed in the simulation; the product is unchanged.

**Found by** the simulation, seed 11000442.

**Symptom.** A recovered device never showed a message that only a mirror had stored.

**Cause.** The device crashed after its first keyring sync and before the mirror sent the key package. From that sync on, the lost device's decryption key is
[only in memory](../../docs/protocol/devices.md#recovered-keys), so the device set `needs_recovery_phrase`. No simulated user answered that.

**Fix.** The user enters the phrase, and the device must then show the message. It does so only if the device has restarted, sets `needs_recovery_phrase`, waits for a key of
the group, and is its only member device, so a member that withholds a key still fails the check. Storing the key for longer was rejected: a copy of the
store would open later key packages despite a revocation.

**Test.** The lab's script `crash_after_recovery_needs_phrase.ron`.
