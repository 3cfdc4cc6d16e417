# A recovering device refused settings

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** During a second recovery on a slow link, follows got 403.

**Cause.** The root's earlier revocation required a new epoch of the own-devices group, which a device without a certificate cannot start.

**Fix.** Such a device writes the setting only to the keyring, and repeats it for the other devices once it is linked.

**Test.** `recovering_device_that_holds_a_revocation_accepts_settings` in `crates/shardfeed-node/tests/node/identity/keyring_recipients.rs`.
