# Notices of positions evicted a hint and a follow

**Status:** fixed.

**Found by:** an independent check of the fixes to the store and the clients at 5a5bebb, by a model that wrote none of the code.

**Symptom:** A batch of 64 likes by an author with a long history never arrived, and 32 single ones dropped its follow notice.

**Cause:** A regression from the first fix of [reply_of_prolific_stranger_never_arrives](reply_of_prolific_stranger_never_arrives.md), which sent a second notice for each entry.

**Fix:** The position is the period of the hint, which was unique anyway.

**Test:** `tests/reproductions/fixed/entry_notices_evict_hint_and_follow.py`.
