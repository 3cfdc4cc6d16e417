# A recovery skipped the settings of a phone with a fast clock

**Status:** open for settings that follow the phone's last public entry and precede the revocation by less than the clock's error. They are listed as late, and the user can keep them.

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** The phone was revoked before its keyring had arrived. Its follow and its block were listed as late and not applied.

**Cause.** A regression from the fix of `revoked_phone_changes_settings`, which compared the phone's timestamps with the replacement's clock.

**Fix.** The limit is at least the timestamp of the phone's last valid public entry. Later entries cannot be told from a thief's. Undoing the earlier fix was rejected, because a thief's departure deletes messages. `revoked_phone_changes_settings` shows why no rule without clocks decides both cases.

**Test.** `recovery_restores_the_settings_before_the_last_post_of_a_fast_clock` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`. `recovery_restores_the_settings_after_the_last_post_of_a_fast_clock` is expected to fail.
