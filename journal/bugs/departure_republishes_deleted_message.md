# A departure publishes a deleted message again

**Status:** open.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** while the laptop is off, its user deletes a group message on the phone, and every member erases it. The phone is
lost. The laptop revokes it before it has synced. A newcomer joins, and later the user leaves the group on the laptop. With
--control the user stays. Result: the departure publishes the erased text again as a new message, in 3 of 3 runs. A regression:
fc745e9 and 4d696d3 pass. In some runs the newcomer gets the original even before the departure; the script prints that and does
not count it.

**Cause:** By reading: undo_late_deletions in crates/shardfeed-node/src/app/feed/late_entries.rs republishes the target of every
undecided late deletion at a departure, without a confirmation.

**Fix:** None was tried. The fix of `departure_applies_revoked_deletions` causes this, and stays because that bug lost messages.

**Test:** `tests/reproductions/open/departure_republishes_deleted_message.py`, which is expected to fail.
