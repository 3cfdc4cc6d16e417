# A truncated write-ahead log forked a confirmed post

**Status:** fixed for data directories. The truncated commits return only from peers.

**Found by:** a lead of an independent check of the store, which a model then reproduced at 51162b91.

**Symptom:** After a kill and a truncation of `store.sqlite-wal`, the node logged no loss and signed the same sequence again. The relay hid both posts.

**Cause:** A start ignored that `store.commit` describes a commit beyond the end of the file.

**Fix:** A log that ends inside a recorded commit starts a rebuild. An empty or missing one, or one that ends with a commit, also results from a checkpoint, a clean stop or a copy.
So `store.commit` also has the incarnation and the last arrival position. A store of that incarnation with a lower position logs a warning and counts as restored.
That costs about 11 bytes per record. If such a truncation removes only commits without arrivals, which cannot fork a log, it is not detected.

A clean stop clears the position. Keeping it also detected a rollback of `store.sqlite` without `store.commit`, and so prevented that fork. But five reproductions
of other bugs and a history checker make their forks in that way, and failed in their set-up. Such a rollback stays undetected, like one of the whole directory.

**Test:** `tests/reproductions/fixed/truncated_wal_forks_confirmed_post.py`.
