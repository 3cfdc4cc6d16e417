# A lagging relay made recovered settings late

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** A phone changed settings while the link between two relays was down. Its replacement revoked it and connected to the other relay. Those settings were listed as late instead of being restored.

**Cause.** A regression of 33d36b4, which took an entry's arrival at any relay for the time at which it left the phone.

**Fix.** A relay's prefix only adds valid entries. Beyond it, the settings that add something apply ([recovered-keys.md](../recovered-keys.md)).
Trusting only an arrival straight from a device was built first, but it still made a setting late that the phone had made offline.

**Test.** `recovery_through_a_relay_that_held_only_an_earlier_prefix_restores_the_settings` and
`recovery_restores_an_earlier_setting_that_reaches_the_relay_after_the_revocation` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
