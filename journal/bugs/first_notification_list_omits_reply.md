# The first list of notifications omitted a reply

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After a catch-up of 2,000 entries and 20 s of idling, the first call listed no notification for a stored reply.

**Cause:** A node without a reader indexed a long backlog only after 10 minutes, and a call indexes two slices.

**Fix:** [The scan for notifications](unindexed_like_emits_no_event.md) starts the indexing 2 s after the catch-up. Left: a call during that indexing lists what is indexed so far, and a `notifications` event follows.

**Test:** `tests/reproductions/fixed/first_notification_list_omits_reply.py`.
