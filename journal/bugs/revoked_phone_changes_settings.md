# A revoked phone changed settings after a recovery

**Status:** open for a thief who sets the clock back and reaches the relay before the replacement's first sync.

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone that was revoked before its keyring had arrived could block users, set mirrors and leave groups on the replacement for 24 hours.

**Cause.** Its whole keyring counted as valid, future entries included.

**Fix.** Only the prefix with timestamps before the revocation counts, and the first sync with a holder of that keyring fixes it as an extension of
the cut-off. A thief who sets the clock back and reaches the relay before that sync cannot be told from one who acted before the revocation. Listing
every departure in the prefix as late was rejected: the replacement would void the departures that the user made long before.

**Test.** `keyring_that_is_unread_at_the_revocation_ends_at_the_revocation` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`. `backdated_setting_before_the_first_keyring_sync_is_late` in the same file is expected to fail.
