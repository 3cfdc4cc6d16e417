# A damaged commit frame dropped the intact commit after it

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** After a kill, one zeroed sector at the end of the last commit but one lost two confirmed posts, without a rebuild.

**Cause:** Without that frame's header the two commits looked like one that a power loss had torn, which is discarded.

**Fix:** SQLite writes a page once per transaction, so a page with two frames in that range shows two commits, and the store is rebuilt. Any two commits with
entries share a page. If they share none, the case still cannot be told from a torn commit, which must not apply in part.
[A wider rule](damaged_commit_before_small_commit_drops_post.md) has replaced this one.

**Test:** `tests/reproductions/fixed/damaged_commit_frame_drops_intact_last_commit.py`, and `zeroed_commit_frame_before_an_intact_commit_is_damage` in `crates/shardfeed-store/src/wal.rs`.
