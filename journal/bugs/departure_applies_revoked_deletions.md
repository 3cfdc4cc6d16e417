# A departure applied a revoked device's deletions

**Status:** open for an exclusion; fixed for a departure.

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A revoked phone deleted six group messages. The admin kept them until their user left without a decision, and then erased them. An
exclusion has the same effect.

**Cause.** Members apply a suspended tombstone once its user is off the roster, because some of them have erased its target and nobody can decide any
more.

**Fix.** Before the user leaves, that device undoes the undecided deletions of messages that are not late themselves: it publishes them again under
new ids and times. Messages are still erased after an exclusion, if the leaver may not post, and if it lacks the message or the tombstone. Keeping the
tombstones suspended makes members differ permanently (`late_deletion_of_an_excluded_user.ron`), so a full fix must restore erased payloads in place.

**Test.** `departure_undoes_the_undecided_deletions_of_a_revoked_device` in `crates/shardfeed-node/tests/node/identity/group_deletions.rs`.
`tests/reproductions/open/exclusion_applies_revoked_deletions.py` shows the open part.
