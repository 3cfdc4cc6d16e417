# A restored browser profile forked its logs

**Status:** open for copies that preserve modification times. Their log forks, but the author can read both branches.

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A copy of a profile posted before it synced, and two posts were hidden.

**Cause:** The store had an empty file identity, so a copy kept the incarnation of its original.

**Fix:** The identity changes with the modification time of a file that is never written. A copy that preserves that time within
200 ms is not detected, because a browser exposes no inode or change time. A new generation at every start would cover it, but
would exhaust the limit on an author's logs. Nothing between the two exists: such a copy has the same bytes and times as an original that was
only closed, so any rule that lets an offline start continue a log also lets the copy do so.

The app's network screen, to which its notice of a fork links, now lists the entries on all branches of the user's own logs.

Publishing a copy of each entry on the branches was built and withdrawn. A copy has a new id, so it escaped a deletion by an offline device
and a hiding by an offline admin, and it moved to the end of its chat, after its answers.

**Test:** `tests/reproductions/fixed/restored_profile_forks_log.mjs` and `browser_hides_own_branches.mjs`.
`tests/reproductions/open/restored_profile_with_times_forks_log.mjs` shows what is left.
