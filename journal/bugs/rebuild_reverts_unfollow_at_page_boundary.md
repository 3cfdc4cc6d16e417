# A rebuild reverted an unfollow at a page boundary

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** After a kill and a zeroed sector in the write-ahead log, 4 to 8 of 30 unfollows of the last 12 s were undone.

**Cause:** A key between two leaf pages cannot be told from a lost row, so the key copy supplied it.

**Fix:** [`store.commit`](damaged_commit_before_small_commit_drops_post.md) lists a hash of each key that was deleted since the key copy was written. A rebuild takes such
a key neither from the copy nor from an earlier page. Rewriting the copy at each deletion was rejected, because every sent notice deletes a value.
A rebuild also derives follows and blocks from their registers, which needs no record.

**Test:** `rebuild_reverts_unfollow_at_page_boundary.py` and `rebuild_reverts_unfollow_at_page_boundary_without_record.py` in `tests/reproductions/fixed`, and
`removal_from_a_list_survives_damage_to_any_frame_of_its_commit` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
