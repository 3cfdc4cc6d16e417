# A restored browser profile forked its logs

**Status:** fixed.

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A copy of a profile posted before it synced, and two posts were hidden.

**Cause:** The store had an empty file identity, so a copy kept the incarnation of its original.

**Fix:** A browser [continues a log only after a sync](../browser-restores.md).

The app's network screen, to which its notice of a fork links, now lists the entries on all branches of the user's own logs.

Publishing a copy of each entry on the branches was built and withdrawn. A copy has a new id, so it escaped a deletion by an offline device
and a hiding by an offline admin, and it moved to the end of its chat, after its answers.

**Test:** `restored_profile_forks_log.mjs`, `restored_profile_with_times_forks_log.mjs` and `browser_hides_own_branches.mjs` in `tests/reproductions/fixed`, and
`crates/shardfeed-node/tests/node/groups/undetectable_restores.rs`.
