# Warnings did not resume after an unblock

**Status:** fixed.

**Found by:** an independent check on real processes, by a model that wrote none of the code.

**Symptom:** After a member unblocked an officer or the office, their notices arrived only after a restart.

**Cause:** A block narrows the subscription to the root, and only a later follow or contact widened it again. An officer's logs are needed without either.
A block also deletes logs without a topic change, so the cached records, the pushed heads and the alert stayed as they were.

**Fix:** Both directions recompute the subscription and everything that the community derives: records, interests, pushed authors, the alert and the checks of cards.
The other readers of the block list were read for the same fault. They evaluate it at each use, or on the event that a block emits.

**Test:** `notices_arrive_again_after_an_unblock_on_any_device` and `a_notice_passes_the_backlog_that_follows_an_unblock` in `crates/shardfeed-node/tests/node/community/channels.rs`.
