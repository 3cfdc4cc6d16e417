# A hint names only the first reply of a batch

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to the store and the clients at c37bc0e, by a model that wrote none of the code.

**Symptom:** Of five replies in one batch of a stranger with a long log, each 50 kB apart, three never arrive.

**Cause:** A batch sends one hint per recipient and thread, and a query brings only the run around its position.

**Fix:** The hint ends with a bitmap of the batch's other replies or likes for that recipient, of at most 125 bytes, and still takes one slot of the inbox.
A notice for each entry was built first, in 5a5bebb, and withdrawn because it [evicted hints and follows](entry_notices_evict_hint_and_follow.md). A range would also name the posts between the replies.

An answer still reaches up to the next signature, so of 12 replies 80 kB apart, 8 fit in the hourly 256 KiB and the others arrive in the next hour.
Signing each reply would not help, because a transfer joins runs under their last signature.

**Test:** `every_reply_of_one_batch_of_a_long_log_arrives`, and `tests/reproductions/fixed/batch_hint_names_only_first_reply.py`.
