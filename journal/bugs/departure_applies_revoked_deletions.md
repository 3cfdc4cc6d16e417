# A departure or an exclusion applied a revoked device's deletions

**Status:** fixed.

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A revoked phone deleted six group messages. The admin kept them until their user left without a decision, and then erased them. An
exclusion had the same effect.

**Cause.** Members applied a suspended tombstone once its user was off the roster, because some of them had erased its target and nobody could decide any
more.

**Fix.** Such a tombstone stays suspended, and leaving needs a decision on it; see [late-deletions.md](../late-deletions.md). Release 0.4.0 restored the targets instead.

**Test.** `exclusion_neither_restores_nor_erases_the_target_of_a_late_deletion` in `crates/shardfeed-node/tests/node/identity/group_deletions.rs`, and
`tests/reproductions/fixed/exclusion_applies_revoked_deletions.py`.
