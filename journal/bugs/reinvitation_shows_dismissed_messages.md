# A new invitation showed dismissed messages

**Status:** fixed before a release.

**Found by** an independent check of removal, by a model that wrote none of the code.

**Symptom.** An admin dismissed an excluded member's late messages and invited that user again. Every member then showed them.

**Cause.** A device has accepted all of its own messages, so it named them in a `Witness` once it was a member again.

**Fix.** A device witnesses no dismissed membership of its user, and the receiver of that user's later handover does not either.

The same rule for undecided messages was built and undone. The author, a member again, then showed messages that the others did not, which failed
`random_membership_changes_converge`. A member can post the same text anyway, so only an explicit decision is worth that difference.

**Test.** `dismissed_message_stays_hidden_when_its_author_joins_and_leaves_again`, and `tests/reproductions/fixed/reinvitation_shows_dismissed_messages.py`.
