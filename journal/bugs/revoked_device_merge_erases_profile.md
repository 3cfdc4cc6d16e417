# A revoked device's automatic merge erases the profile

**Status:** fixed. It was never released.

**Found by** a model that tested the merge of profile fields on real processes.

**Symptom.** A lost phone with an unsynced profile edit reached the relay before its revocation did. It merged the primary's newer profile and deleted it.
The revocation then hid the merge, so new followers saw no profile.

**Cause.** The merge deleted every other profile, as a user's edit does, although nobody had asked for that.

**Fix.** Without a user's edit, only the primary deletes another log's profile from which a current value comes. Until the primary syncs, that replaced profile stays stored and is not listed.

The same test round found that a merge restored a field which the user had removed by publishing a whole profile without it. The writer now remembers the removal and applies it to later merges.
Treating every field that a whole profile lacks as removed would again erase the About text from a device that has not synced.

**Tests.** `merge_by_a_revoked_device_erases_no_profile` and `field_that_a_whole_profile_omits_stays_removed_after_a_merge` in `crates/shardfeed-node/tests/node/identity/profiles.rs`.
