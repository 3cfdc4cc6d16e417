# A zeroed sector in the WAL forked a log

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** With the header of the last commit frame zeroed, the device wrote a sequence again that its relay already held.

**Cause:** A lost commit was recognised only by the commit size and a salt in that header.

**Fix:** Valid frames without a commit also count as a lost commit, unless the end of the file or a frame of an earlier log
follows them, as after a crash. The node then writes to new logs.

**Test:** `tests/reproductions/fixed/zeroed_wal_sector_forks_confirmed_post.py`.
