# A departure publishes a deleted message again

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** while the laptop is off, its user deletes a group message on the phone, and every member erases it. The phone is
lost. The laptop revokes it before it has synced. A newcomer joins, and later the user leaves the group on the laptop. With
--control the user stays. Result: the departure publishes the erased text again as a new message, in 3 of 3 runs. A regression:
fc745e9 and 4d696d3 pass. In some runs the newcomer gets the original even before the departure; the script prints that and does
not count it.

**Cause:** By reading: undo_late_deletions in crates/shardfeed-node/src/app/feed/late_entries.rs republishes the target of every
undecided late deletion at a departure, without a confirmation.

**Fix:** Nothing restores a deleted message without the user; see [late-deletions.md](../late-deletions.md). A first fix only stopped the leaver's own
devices from offering the text, so it still returned if another member showed it. A second withheld the target of a suspended tombstone from newcomers,
which let a revoked device withhold a message.

**Test:** `user_leaves_only_after_a_decision_on_its_late_deletion` in `crates/shardfeed-node/tests/node/identity/group_deletions.rs`, and
`tests/reproductions/fixed/departure_republishes_deleted_message.py`.
