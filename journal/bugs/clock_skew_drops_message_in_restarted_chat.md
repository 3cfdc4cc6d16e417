# A clock that is ahead drops a message in a restarted direct chat

**Status:** open.

**Found by:** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom:** a user whose clock is 60 s ahead leaves and restarts a direct chat, while the offline partner writes in the first group. That message stays on the partner's device only.

**Cause:** `has_undelivered_write` orders the message and the concurrent departure by two devices' clocks.

**Fix:** none was tried.

**Test:** `tests/reproductions/open/clock_skew_drops_message_in_restarted_chat.py`, which is expected to fail.
