# An old revocation delayed every join

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A secondary device whose user had once revoked a device waited 20 s for a key in each new group, and for ever if it restarted more often.

**Cause.** The joiner and the inviter both waited for the primary to copy the revocation into the group.

**Fix.** Both copy it at once, because that primary may not be in the group.

**Test.** `earlier_revocation_does_not_delay_a_join_without_the_primary` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
