# Damage to a browser's last commit forks its log

**Status:** fixed.

**Found by:** a failure of the browser test "tabs share one node and hand it over without a fork" at 6b653f4, by a model.

**Symptom:** If a confirmed last commit was damaged after a peer got it, and the device wrote before it synced, its log forked.

**Cause:** A tab that closes during a commit leaves the same WAL as damage to that commit, so the browser ignored both.

**Fix:** After each step, and before it sends anything, the worker writes the store's cursor to a file outside the database. A store that is behind
that record draws a new incarnation and commits it. An interrupted commit never reached the record. The cost is one write of 16 bytes per commit, without a flush.

An earlier fix, 026936e, took every invalid last commit for a restore. It was undone, because each tab that closed during a commit cost two generations of logs.

**Test:** `tests/reproductions/fixed/damaged_last_browser_commit_forks_log.mjs`. The browser test "tabs share one node and hand it over without a fork" checks that interrupted commits start no log.
