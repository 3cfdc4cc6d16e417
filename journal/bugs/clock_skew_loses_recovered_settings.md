# A recovery skipped the settings of a phone with a fast clock

**Status:** fixed.

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** The phone was revoked before its keyring had arrived. Its follow and its block were listed as late and not applied.

**Cause.** A regression from the first fix of `revoked_phone_changes_settings`, which compared the phone's timestamps with the replacement's clock.

**Fix.** The relay names the entries that it held before the revocation; see [revoked_phone_changes_settings](revoked_phone_changes_settings.md). Beyond that prefix,
follows, blocks and groups apply with any clock.

**Test.** `additions_that_no_relay_held_apply_with_any_clock_and_removals_are_listed`,
`recovery_restores_the_settings_before_the_last_post_of_a_fast_clock` and `recovery_restores_the_settings_after_the_last_post_of_a_fast_clock` in
`crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
