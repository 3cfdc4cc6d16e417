# A reply emitted no `notifications` event

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Notifications appeared only when a client listed them.

**Cause:** They are created by indexing, and a short backlog was never indexed.

**Fix:** A short backlog is indexed if it holds a reaction to a post of the user. [A long one](unindexed_like_emits_no_event.md) needed another fix.

**Test:** `reply_emits_an_event_without_a_read`.
