# A revoked recovered device read later settings

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A device that was revoked within 24 hours of its recovery listed later follows, blocks, groups and invitations.

**Cause.** It kept the keyring key and the other devices' decryption keys.

**Fix.** It erases both when it learns of its removal, before it imports more, and does not use them while suspended. A modified client or a copy of
the directory keeps them. Rotating the keyring key alone would not help, because it opened the permanent keys of the other devices.

**Test.** `recovered_device_reads_no_setting_after_its_removal` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
