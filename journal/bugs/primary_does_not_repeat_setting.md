# The primary did not repeat a setting

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A follow by a laptop that did not know of a new tablet never reached that tablet through the keyring.

**Cause.** The primary repeated only registers that the keyring entry changed, and the own-devices group had delivered them first.

**Fix.** It repeats each stored register of such an entry that no valid entry seals to all recipients. The writer does the same when it learns of the
new device, so the primary need not be online. That check reads the whole keyring.

**Upgrade.** The primary repeats what 0.3.0 left unshared at its first sync after its upgrade. Until it has been online once, no relay holds a copy that the other device can open.

**Test.** `setting_reaches_a_device_that_its_writer_did_not_know` in `crates/shardfeed-node/tests/node/identity/keyring_recipients.rs`.
