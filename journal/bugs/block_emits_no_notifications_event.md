# A block emits no notifications event

**Status:** fixed.

**Found by:** an independent check at 4d696d3, by a model that wrote none of the code.

**Symptom:** Blocking or unblocking a follower changes `/v1/notifications` without a `notifications` event.

**Cause:** `apply_block` did not emit `Event::Notifications`.

**Fix:** It does, also for a block by another device of the user.

**Test:** `block_and_unblock_emit_a_notifications_event_on_each_device` in
`crates/shardfeed-node/tests/node/social/notifications.rs`, and `tests/reproductions/fixed/block_emits_no_notifications_event.py`.
