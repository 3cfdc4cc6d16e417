# The epoch after a departure was not sealed to an invitee

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** An invitee that joined through the mirror could not open a confirmed message.

**Cause.** A mirror named further recipients only to a peer that proved its current key, and after a departure it has none.

**Fix.** It waits for the peer's identity, and then names them.

**Test.** `epoch_after_a_departure_is_sealed_to_a_pending_invitee` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
