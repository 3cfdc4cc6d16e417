# A browser's damaged WAL forked confirmed posts

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After one bit changed in the WAL, the device dropped all later commits, and its next post forked the log.

**Cause:** Only a store in a directory checked its WAL.

**Fix:** The browser host runs the same check. Several commits after an invalid frame cause a rebuild, and a single one new logs.
Each start reads the WAL once more.

**Test:** `tests/reproductions/fixed/damaged_browser_wal_forks_confirmed_posts.mjs`.
