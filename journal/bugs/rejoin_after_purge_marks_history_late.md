# A rejoin after a purge marks the history as late

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** An excluded user deletes the chat and joins again by code through a stale member. Its earlier messages are marked `late` until a holder of the exclusion returns. Nothing is lost.

**Cause:** `record_own_exclusion` took its cut-offs from the logs that the device held. A purge had deleted them. A device that had missed
messages of the user's other devices cut those off in the same way, without any purge.

**Fix:** The device saves its heads when the notice arrives, and the notice carries the exclusion's cut-offs of message logs, in a field that earlier
builds read only for a departure. The record covers both. A device that got its notice under an earlier build has neither. Cost: up to 64 cut-offs per notice.

**Test:** `rejoin_after_a_purge_marks_no_earlier_message_as_late` and `record_of_an_exclusion_keeps_the_messages_that_its_device_lacks`;
`tests/reproductions/fixed/rejoin_after_purge_marks_history_late.py`.
