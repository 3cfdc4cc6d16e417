# A revoked phone changed settings after a recovery

**Status:** fixed. A thief who reaches the relay before the replacement does can still add a follow or a block, which the user reviews.

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone that was revoked before its keyring had arrived could block users, set mirrors and leave groups on the replacement for 24 hours.
After a first fix, it still could if its clock was set back and it reached the relay before the replacement did.

**Cause.** Its whole keyring counted as valid, future entries included. The first fix compared its timestamps with the time of the revocation.

**Fix.** A relay records when each keyring head arrives. The replacement sends the age of the revocation, and the relay names the prefix that it held by then.
That prefix is valid, and the first sync with a holder of the keyring extends the cut-off to it. Beyond it no timestamp counts: additions apply, and removals
are only listed ([recovered-keys.md](../recovered-keys.md)).
Cost: two optional directory messages, and about 50 bytes on a relay per arrival of a keyring head.

**Failed attempt.** In 33d36b4 everything beyond the relay's prefix was late, which stopped a backdated entry. It also kept a recovery from restoring the user's own settings that had reached that
relay late ([lagging_relay_cuts_recovered_settings](lagging_relay_cuts_recovered_settings.md)). A setting that the user made offline equals a backdated one in its timestamp and its arrival.

**Why no rule can tell the two apart.** Take a keyring entry that reaches the relay before the replacement does. In one history the user wrote it before the
revocation, and in the other a thief wrote it afterwards. No message leads from the revocation to the phone or the relay, and followers hold nothing of the keyring.
The two differ only in elapsed time. Both rules that treat all settings alike were built and run:

| Rule | Result |
|---|---|
| Everything that the first holder supplies is valid | A thief's unfollow and departure apply, with any clock. |
| Everything beyond the cut-off is late | The recovery restores no follow by itself. |

**Test.** `keyring_that_is_unread_at_the_revocation_ends_at_the_revocation` and
`revocation_keeps_its_age_across_restarts_with_unequal_clocks` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
`backdated_setting_before_the_first_keyring_sync_is_late` and `backdated_setting_on_a_relay_that_gets_the_keyring_later_is_late` beside them failed under the timestamp rule.
