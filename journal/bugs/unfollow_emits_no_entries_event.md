# An unfollow or a block emitted no `entries` event

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Clients kept showing entries that were gone.

**Cause:** Only advancing heads emitted it.

**Fix:** Every log that shrinks emits it, and so do a changed follow, a block, an unblock and leaving a group.

**Test:** `changes_without_a_new_entry_emit_their_events`.
