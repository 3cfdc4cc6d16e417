# A block emits no notifications event

**Status:** open; no fix was attempted.

**Found by:** an independent check at 4d696d3, by a model that wrote none of the code.

**Symptom:** Blocking or unblocking a follower changes `/v1/notifications` without a `notifications` event.

**Cause:** By reading, `apply_block` does not emit `Event::Notifications`.

**Test:** `tests/reproductions/open/block_emits_no_notifications_event.py`.
