# An outdated list of removed parties keeps a recovered device from joining

**Status:** fixed by asking the user, as in [recovered_admin_never_joins](recovered_admin_never_joins.md).

**Found by** an independent check of the fixes for devices at 420ce23b, by a model that wrote none of the code.

**Symptom.** A stolen device excluded a member, and the exclusion reached nobody; or a restore undid an exclusion. A later recovered device stays `joining` while only that member is online.

**Cause.** The keyring still names the member as removed, and a device does not join through a named party.

**Failed attempt.** The primary published its own list at each revocation. The recovered device then joined. But it also joined through a user whose exclusion by the revoked device
had reached another member, and would have written under a key that this user holds. The primary has the same keyring and roster in both histories.

**Failed attempt for the restore.** A restored device that read its own earlier list from the keyring published the list of its present roster. The recovered device then joined through the member whose exclusion was lost.
But in a second sequence the admin added another member after the backup, and that member received the exclusion and went offline. The recovered device joined through the excluded user, which read its next message.
Without the attempt it stays `joining` there. The restored roster lists the same two users in both sequences, so the attempt was discarded.

**Test.** `recovered_device_joins_through_a_member_whose_exclusion_reached_nobody` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
`recovered_device_does_not_join_through_a_user_that_a_revoked_device_excluded` beside it failed with the attempt.
