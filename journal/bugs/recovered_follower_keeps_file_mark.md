# A public file stays marked after its only keeper, a follower, lost it

**Status:** fixed.

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** `stored_elsewhere` stays set after the follower's phone is revoked, or is restored from a backup that predates the
follow.

**Cause:** `Keeper::Device` did not name the device, so the author depended on a loss notice. After a revocation, a restore or an
undetected rollback, no device knows whose files the phone kept.

**Fix:** A follower confirms under a tag that all devices of its user can compute again, and that differs for each author. While a
file has no other keeper, its author compares that reader's inventory every 30 s. The reader answers also if it no longer follows,
as long as the query reaches it, and another device answers for a removed one. No answer means offline, and keeps the mark. Cost:
that query, beside the offers to a relay that such an author already repeats. Confirmations by earlier releases have no tag and
are not checked. A notice to every followed user was rejected: it overflows the outbox, and misses the restore.

**Test:** `mark_follows_a_phone_that_has_lost_its_file_without_a_notice` in
`crates/shardfeed-node/tests/node/groups/lost_copies.rs`, and `tests/reproductions/fixed/recovered_follower_keeps_file_mark.py`.
