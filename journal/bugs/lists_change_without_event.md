# Lists lost items without an event

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** A withdrawn like left `/v1/notifications`, and a block removed an invitation from `/v1/groups`, without their events.

**Cause:** Both lists filter when they are read.

**Fix:** A public log that loses an entry emits `notifications` if one may refer to it. A block or unblock emits `group` for each
invitation that it hides or shows.

**Test:** `tests/reproductions/fixed/lists_change_without_event.py`.
