# The mark stayed after a remote follower evicted the posts

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** Fifty posts kept `stored_elsewhere` although only their author held them.

**Cause.** An eviction was announced only to neighbours.

**Fix.** A device sends a loss notice whenever an unfollow, a block or an eviction deletes entries of a user, and a relay does for
an eviction. The author then requests a new receipt.

**Test.** `mark_clears_when_a_remote_follower_drops_the_only_other_copy` in `crates/shardfeed-node/tests/node/receipts.rs`.
