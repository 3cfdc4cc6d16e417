# A departure publishes a deleted message again

**Status:** fixed if only the user's devices hold the text. Open if another member still shows it, which no rule can avoid without a loss.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** while the laptop is off, its user deletes a group message on the phone, and every member erases it. The phone is
lost. The laptop revokes it before it has synced. A newcomer joins, and later the user leaves the group on the laptop. With
--control the user stays. Result: the departure publishes the erased text again as a new message, in 3 of 3 runs. A regression:
fc745e9 and 4d696d3 pass. In some runs the newcomer gets the original even before the departure; the script prints that and does
not count it.

**Cause:** By reading: undo_late_deletions in crates/shardfeed-node/src/app/feed/late_entries.rs republishes the target of every
undecided late deletion at a departure, without a confirmation.

**Fix:** A departure publishes nothing; see `departure_applies_revoked_deletions`. The text returns only if another remaining member still shows it. That
cannot be avoided: members cannot tell the user's deletion from a thief's, so they agree only if the holders erase it, which loses a thief's victims, or the others restore it.

A further attempt exported the target of a suspended tombstone in erased form, so that a newcomer would not get the text. The script still failed in one run of six, and
`late_deletion_in_a_log_that_arrives_after_the_revocation_erases_nothing` failed, because a revoked device's deletion then withheld a message. It was not kept.

**Test:** `leaver_retains_the_last_copy_of_a_late_deletion_until_the_user_decides` in `crates/shardfeed-node/tests/node/identity/group_deletions.rs`.
`tests/reproductions/open/departure_republishes_deleted_message.py` fails in the runs in which the newcomer gets the text from the laptop, which were two of three.
