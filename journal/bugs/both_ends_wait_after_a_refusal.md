# Neither end pulled after a full disk

**Status:** fixed.

**Found by:** simulation seed 8303658.

**Symptom:** a follower whose disk had been full never got a post of a user whose log had forked.

**Cause:** the end that lacks entries pulls only if its weight is not the greater. A fork marker's sequence is `2^48 + 1` minus the fork's, so it lowered the 32-bit weight of the end that had more.
That end had declined the follower's state during the refusal, and the follower deferred to it.

**Fix:** the end of a refusal is answered with an advertisement that overrides the weights. Each marker also weighs 1, so a new fork or recovery never lowers a weight.
A root head that advances alone now leaves the weights equal, and both ends pull.

**Test:** `crates/shardfeed-lab/tests/lab/scripts/refusal_ends_on_the_node_with_the_greater_weight.ron`, and `each_marker_of_a_fork_weighs_one` in the store's tests.
