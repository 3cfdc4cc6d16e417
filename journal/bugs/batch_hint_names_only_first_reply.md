# A hint names only the first reply of a batch

**Status:** open.

**Found by:** an independent check of the second batch of fixes to the store and the clients at c37bc0e, by a model that wrote none of the code.

**Symptom:** Of five replies in one batch of a stranger with a long log, each 50 kB apart, three never arrive.

**Cause:** A batch sends one hint per recipient and thread, and a query brings only the run around its position.

**Fix:** A notice for each entry was built first, in 5a5bebb, and withdrawn because it [evicted hints and follows](entry_notices_evict_hint_and_follow.md). A range in the hint was not tried.

**Test:** `tests/reproductions/open/batch_hint_names_only_first_reply.py`, which is expected to fail.
