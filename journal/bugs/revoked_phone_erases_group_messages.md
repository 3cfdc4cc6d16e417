# A revoked phone erased group messages everywhere

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone deleted five messages after its revocation, next to one member that did not know of it. All members erased them, and so did the
primary that had revoked the phone.

**Cause.** That member witnessed the phone's late prefix, and every tombstone within a witnessed prefix applied. Late deletions in groups were not
listed.

**Fix.** A removed device's tombstone beyond its cut-off stays suspended whatever a witness names. The user's devices list it like a late public
deletion: keeping it writes a valid tombstone, and undoing it publishes the message again. Members that applied it before the revocation differ from
the others until the user decides. Restoring the payload in place was not built, because every index would have to take an entry back. A deletion that
reaches a recovered primary before it has named its cut-offs for that group is within them. Once the user is off the roster nobody can decide, and the deletion applies: with it suspended,
members differed for good (`late_deletion_of_an_excluded_user.ron`).

**Test.** `late_deletion_in_a_group_awaits_the_decision_of_its_user` in `crates/shardfeed-node/tests/node/identity/group_deletions.rs`.
