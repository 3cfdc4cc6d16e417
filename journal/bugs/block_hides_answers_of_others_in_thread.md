# A block hid other users' answers in a thread

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After a block of a replier, the thread omitted the answers to that user's replies, the user's own included.

**Cause:** The block deleted the only link from those answers to the post.

**Fix:** Before the deletion the device saves the ids of the answered replies and of their parents, and threads pass through them as through deleted ones. Such a block first completes the search index.
Left: the device cannot place an answer to a reply that had no answer at the block, or that it never held. A rebuild drops the saved ids.

**Test:** `tests/reproductions/fixed/block_hides_answers_of_others_in_thread.py`.
