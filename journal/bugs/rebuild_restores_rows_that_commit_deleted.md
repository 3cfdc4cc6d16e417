# A rebuild restored rows that the damaged commit had deleted

**Status:** fixed where a newer intact page determines the row's state.

**Found by:** an independent check of the store's fixes after 81bcf04b, by a model that wrote none of the code.

**Symptom:** After a kill and one flipped bit in any frame of its commit, an unblock was undone. So was an unfollow if a power loss had reverted `store.commit`.

**Cause:** [An earlier fix](damaged_frame_loses_earlier_rows.md) read all rows of every page version that a damaged commit replaced, and united the flags of all versions of an author.

**Fix:** A replaced version is skipped if the last version of its page is an intact leaf and the commit did not write its parent, without which no row can move.
Otherwise it supplies only rows outside the key ranges of newer intact leaves. The newest row of an author decides its flags.
A deleted row can still return if its own page is damaged, or if it was the first or last of a page in a commit that lost a frame header or wrote the parent.
It cannot be told from a lost row then, so the data is kept. The [commit record](../commit-record.md#deleted-values) prevents that for every value and list flag.

**Test:** `tests/reproductions/fixed/rebuild_restores_rows_that_commit_deleted.py`, also with `--unfollow`.
