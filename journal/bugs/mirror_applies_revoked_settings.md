# A mirror put a revoked device's settings in force

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A stolen laptop blocked a user and left two groups after its revocation. The primary that had revoked it applied all three and deleted
the messages.

**Cause.** The mirror of the own-devices group witnessed the late entries, and every shown entry of that group was imported as a setting.

**Fix.** A device ignores the settings in that group from a writer that the root or the roster shows as revoked or suspended. The keyring carries the
same settings under the root's cut-offs. Discounting only a mirror's witness would have left the case in which the group's cut-offs are deferred.

**Test.** `mirror_puts_no_late_setting_in_force` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
