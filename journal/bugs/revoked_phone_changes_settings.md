# A revoked phone changed settings after a recovery

**Status:** open for a thief who sets the clock back and reaches the relay before the replacement's first sync.

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone that was revoked before its keyring had arrived could block users, set mirrors and leave groups on the replacement for 24 hours.

**Cause.** Its whole keyring counted as valid, future entries included.

**Fix.** Only the prefix with timestamps before the revocation counts, and the first sync with a holder of that keyring fixes it as an extension of
the cut-off. A thief who sets the clock back and reaches the relay before that sync cannot be told from one who acted before the revocation. Listing
every departure in the prefix as late was rejected: the replacement would void the departures that the user made long before.

**Why no causal rule replaces the timestamps.** Take a keyring entry that reaches the relay before the replacement does. In one history the user wrote it before the
revocation, and in the other a thief wrote it afterwards. No message leads from the revocation to the phone or the relay, and followers hold nothing of the keyring.
Every node therefore has the same state in both, apart from the entry's timestamp. A rule without clocks decides both alike. Both such rules were built and run:

| Rule | Result |
|---|---|
| Everything that the first holder supplies is valid | A thief's unfollow and departure apply, with any clock. |
| Everything beyond the cut-off is late | The recovery restores no follow by itself. |

Each fails `keyring_that_is_unread_at_the_revocation_ends_at_the_revocation` and `recovery_restores_the_settings_before_the_last_post_of_a_fast_clock`, and
neither makes an expected failure pass. Announcing each keyring head to followers would supply the missing evidence. It was not built: every follower would fetch
one entry per setting and see when the user joins a group, and a recovery next to a stranger would still lack it.

**Test.** `keyring_that_is_unread_at_the_revocation_ends_at_the_revocation` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`. `backdated_setting_before_the_first_keyring_sync_is_late` in the same file is expected to fail.
