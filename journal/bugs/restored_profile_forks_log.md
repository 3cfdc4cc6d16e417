# A restored browser profile forked its logs

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A copy of a profile posted before it synced, and two posts were hidden.

**Cause:** The store had an empty file identity, so a copy kept the incarnation of its original.

**Fix:** The identity changes with the modification time of a file that is never written. A copy that preserves that time within
200 ms is not detected, because a browser exposes no inode or change time. A new generation at every start would cover it, but
would add logs to every group each time that the app is opened. Such a copy still forks a log if it writes before it syncs. The fork stays flagged,
and the device publishes a copy of each entry on the branches, with its timestamp, and repeats their deletions. Deleting a copy deletes its
original. Deleting the originals at once was rejected, because that releases their files. Costs: the copies have new ids, which others' replies and likes
do not name, and two copies of a profile that are online together can both publish one.

**Test:** `tests/reproductions/fixed/restored_profile_forks_log.mjs`, `restored_profile_with_times_forks_log.mjs` beside it, and
`crates/shardfeed-node/tests/node/identity/republishing.rs`.
