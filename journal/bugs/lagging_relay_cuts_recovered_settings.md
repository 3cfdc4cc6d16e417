# A lagging relay made recovered settings late

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** A phone changed settings while the link between two relays was down. Its replacement revoked it and connected to the other relay. Those settings were listed as late instead of being restored.

**Cause.** A regression of 33d36b4, which took an entry's arrival at any relay for the time at which it left the phone.

**Fix.** A relay records whether a head came straight from a device. If the first one after the revocation did not, its answer is partial, and timestamps decide beyond the prefix.

Cost: a thief who sets the clock back and uses another relay than the replacement can still change settings ([revoked_phone_changes_settings](revoked_phone_changes_settings.md)).

**Test.** `recovery_through_a_relay_that_held_only_an_earlier_prefix_restores_the_settings` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
