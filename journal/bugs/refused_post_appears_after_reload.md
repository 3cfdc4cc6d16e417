# A refused post appeared at the next start

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A post that got status 507 was in the log after the tab had closed.

**Cause:** In the browser's file system SQLite pads the WAL after the commit frame. If only the padding did not fit, the failed
commit was recovered.

**Fix:** After a failed commit, a store without a directory commits its unchanged first page, which overwrites the first frame and
invalidates the rest.

**Test:** `tests/reproductions/fixed/refused_post_appears_after_reload.mjs`.

**Regression:** The check of a browser's WAL counted the padding of the overwritten commit as further commits, so it rebuilt the store and recovered
the post. A frame that repeats the previous one now counts once (`padding_of_an_overwritten_commit_is_no_second_commit`).
