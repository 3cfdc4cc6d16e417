# A departure or an exclusion applied a revoked device's deletions

**Status:** fixed.

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A revoked phone deleted six group messages. The admin kept them until their user left without a decision, and then erased them. An
exclusion had the same effect.

**Cause.** Members applied a suspended tombstone once its user was off the roster, because some of them had erased its target and nobody could decide any
more.

**Fix.** Such a deletion is now void. A member that holds its target has a marker for it, and the members that erased the target pull the signed payload and
put it back under its id. The user's own devices offer no payload by themselves. A leaver that holds a target keeps the group's messages, hidden, and lists the
deletion until the user decides; undoing it then hands the payload over.

Two earlier attempts failed. Keeping the tombstones suspended made members differ permanently (`late_deletion_of_an_excluded_user.ron`), and publishing the
targets again caused `departure_republishes_deleted_message`.

**Cost and limits.** Each void deletion is a head, which release 0.4.0 never stores. Messages still flow in that group, but members with different releases give each other no receipts until the older one is upgraded; it then restores the message. A leaver with an undecided deletion purges
later than it otherwise would. Keeping a deletion after the departure erases only that device's copy. A handover compares heads and not payloads, so
another user who leaves while the author is still a member does not notice that it holds the last copy.

**Test.** `removal_of_the_user_restores_the_target_of_a_late_deletion_in_place` and `leaver_retains_the_last_copy_of_a_late_deletion_until_the_user_decides` in
`crates/shardfeed-node/tests/node/identity/group_deletions.rs`, and `tests/reproductions/fixed/exclusion_applies_revoked_deletions.py`.
