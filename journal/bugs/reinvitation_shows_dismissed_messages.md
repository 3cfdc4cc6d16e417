# A new invitation showed dismissed messages

**Status:** fixed before a release.

**Found by** an independent check of removal, by a model that wrote none of the code.

**Symptom.** An admin dismissed an excluded member's late messages and invited that user again. Every member then showed them.

**Cause.** A device has accepted all of its own messages, so it named them in a `Witness` once it was a member again.

**Fix.** A device witnesses no dismissed membership of its user, and the receiver of that user's later handover does not either.

The rule covers every excluded membership, also an undecided one. Otherwise any member who may invite, or an admin who had not seen the list, would show those messages without a decision.
The author, a member again, shows them before the others do. `random_membership_changes_converge` therefore requires that its list differs by exactly the messages that the admin lists, and by none once they are kept.
If that author becomes an admin, it lists them although it shows them, because it may be the only one (`author_that_becomes_the_only_admin_decides_on_its_own_late_message`).

**Test.** `undecided_message_awaits_a_decision_although_its_author_joins_and_leaves_again`, `dismissed_message_stays_hidden_when_its_author_joins_and_leaves_again`, and `tests/reproductions/fixed/reinvitation_shows_dismissed_messages.py`.
