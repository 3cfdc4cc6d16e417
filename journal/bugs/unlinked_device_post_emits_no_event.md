# A post on a device that awaits its link emits no event

**Status:** fixed.

**Found by:** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom:** `GET /v1/entries` listed the post, but no `entries` event came until the device was linked.

**Cause:** the event follows the commit's head changes, and a withheld log has none.

**Fix:** `append_entries` emits the event for a withheld log of any kind.

**Test:** `tests/reproductions/fixed/unlinked_device_post_emits_no_event.py`.
