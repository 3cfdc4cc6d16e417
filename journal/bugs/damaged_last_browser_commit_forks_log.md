# Damage to a browser's last commit forks its log

**Status:** open; a fix was undone.

**Found by:** a failure of the browser test "tabs share one node and hand it over without a fork" at 6b653f4, by a model.

**Symptom:** a device whose tabs closed under load wrote three logs of posts instead of one.

**Cause:** by reading, a regression of 026936e. An invalid last commit in the WAL made the store count as restored, with a random identity for one start. A tab that closes
during a commit leaves the same state, and each time cost two generations of logs.

**Fix:** the browser ignores an invalid last commit again, and still rebuilds if commits follow an invalid frame. If a confirmed last commit is damaged after a peer
got it, and the device writes before it syncs, the log therefore forks.

**Test:** that test showed the additional logs once. None shows the fork.
