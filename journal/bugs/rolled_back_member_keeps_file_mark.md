# A group's file stayed marked after its only keeper was rolled back

**Status:** fixed.

**Found by:** a review of 79d543a, by a model that worked on the fixes.

**Symptom:** `stored_elsewhere` stayed set although the member's phone no longer had the file, and the file was not offered again.

**Cause:** Only a loss notice or a new log withdrew the confirmation of a member, and an undetected rollback causes neither.

**Fix:** While no mirror keeps a file, its author compares that member's inventory. Cost: one query in the group's channel per
keeper every 30 s. The interval grows by 5 s per member and keeper, so a large group notices later. Earlier releases do not
answer, and count as offline.

**Test:** `group_file_returns_to_a_member_whose_phone_was_rolled_back` in
`crates/shardfeed-node/tests/node/groups/lost_copies.rs`.
