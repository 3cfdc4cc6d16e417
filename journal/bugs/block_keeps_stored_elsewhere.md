# The mark stayed after the only holder blocked the author

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A post kept `stored_elsewhere` although only its author held it.

**Cause.** No loss notice was sent while a relay was connected, whatever that relay held.

**Fix.** A device sends a loss notice whenever an unfollow, a block or an eviction deletes entries of a user, and a relay does for
an eviction. The author then requests a new receipt. The notice names neither its sender nor its cause.

**Test.** `mark_clears_when_a_remote_follower_drops_the_only_other_copy` in `crates/shardfeed-node/tests/node/receipts.rs`.
