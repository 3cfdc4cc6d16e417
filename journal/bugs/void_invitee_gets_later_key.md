# An envelope gave the current key to a void invitee

**Found by** an independent check of earlier leads at fc745e9, by a model that wrote none of the code.

**Symptom.** A user whose addition was void got the secret of a later epoch.

**Cause.** An offer ended only when its invitee was removed, and was sealed with the keys of the moment.

**Fix.** An offer ends when its invitee is not on the roster, and holds keys only if the roster shows a member.

**Test.** `no_envelope_is_sealed_for_a_void_addition` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`.
