# A deep reply missed its thread

**Found by:** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom:** The first author never got a reply whose author lacked the posts above its parent.

**Cause:** The hint went to the oldest ancestor that the sender knew, once.

**Fix:** The sender fetches the missing ancestors, and sends a hint for each, also after a restart.

**Test:** `reply_reaches_a_thread_whose_first_post_its_author_lacked`.
