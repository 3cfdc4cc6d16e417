# Settings from before a recovery stayed unshared

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** An offline laptop never got what the replacement had changed before its recovery completed.

**Cause.** Without a root those entries were sealed to no device, and nothing repeated them.

**Fix.** Whenever the keyring gains a recipient, a device repeats the settings that no valid entry seals to all. That also covers the devices that a
new chain adopts later.

**Upgrade.** The replacement repeats what 0.3.0 left unshared at its first sync after its upgrade. Until it has been online once, no relay holds a copy that the other device can open.

**Test.** `settings_from_before_a_recovery_reach_an_offline_device` in `crates/shardfeed-node/tests/node/identity/keyring_recipients.rs`.
