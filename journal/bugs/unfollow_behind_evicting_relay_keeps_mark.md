# The mark stayed after the only holder unfollowed

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay had evicted the author. After the only follower unfollowed, 25 posts kept `stored_elsewhere`.

**Cause.** No loss notice was sent while a relay was connected, whatever that relay held.

**Fix.** A device sends a loss notice whenever an unfollow, a block or an eviction deletes entries of a user, and a relay does for
an eviction. The author then requests a new receipt.

**Test.** `mark_clears_when_a_remote_follower_drops_the_only_other_copy` in `crates/shardfeed-node/tests/node/receipts.rs`.
