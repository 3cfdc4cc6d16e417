# A stale deletion erases a chat that was resumed offline

**Status:** open.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** the partner leaves a direct chat. The user's phone, offline, resumes it and writes a message. The laptop, which still
lists the chat as ended, deletes it. The phone then connects. With --control the laptop deletes nothing. With --stale-tablet the
phone is online, and the laptop deletes while it is connected only to an equally stale tablet. Result: all of the user's devices
leave the resumed chat and erase the message and its file; only the partner keeps them. 3 of 3 runs, and 2 of 2 with
--stale-tablet. fc745e9 fails too: the fix of stale_deletion_leaves_resumed_chat is incomplete.

**Cause:** By reading: finish_conditional_departure in crates/shardfeed-node/src/app/groups/departure_waits.rs evaluates the
condition on the deleting device after its first sync. The shared departure has no held_ids, so the device that resumed applies
it.

**Fix:** None was tried.

**Test:** `tests/reproductions/open/stale_deletion_erases_resumed_messages.py`, which is expected to fail.
