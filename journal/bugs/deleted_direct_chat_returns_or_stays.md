# A deleted direct chat returned, or stayed on an upgraded device

**Status:** fixed.

**Found by** an independent check of the fixes to groups after 5727263, by a model that wrote none of the code.

**Symptom.** A user deleted an ended chat while a second device was offline. If that device changed the chat's mirror, the messages returned on all devices. If it ran 5727263, it kept them, also after its upgrade.

**Cause.** Any later use of an admin's rights counted as a resumption. 5727263 skips the `ChatDeletion` setting, and nothing read skipped entries again.

**Fix.** Only the addition of a member resumes a chat. A device with other operations repeats the deletion with those, so that it is valid on the devices that lack them. At its start, a device searches the settings since its last start for deletions.
Cost: the first start decrypts the other devices' settings once. A mirror that the offline device removed finds no member to hand over to, and keeps its ciphertext until its operator discards it.

**Test.** `deletion_outlasts_a_change_of_the_mirror_on_offline_devices` in `crates/shardfeed-node/tests/node/groups/chat_deletions.rs`;
`deletion_that_an_earlier_build_skipped_is_imported_at_the_start` in `crates/shardfeed-node/src/app/groups/chat_deletions.rs`.
