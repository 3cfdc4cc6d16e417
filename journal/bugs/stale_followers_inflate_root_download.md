# Stale followers inflated a new follower's download

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After 60 followers had caught up from another follower, each from a different head more than 32 entries old, a new follower also fetched
those 60 entries.

**Cause.** Each head that its holder could not check was a marker that all subscribers replicated for good.

**Fix.** Such a head is a local record outside the fingerprint. A device offers each neighbour at most 4 per user, and deletes one when it gets the
ancestry proof. Existing markers [still replicate](old_displaced_marker_blocks_receipts.md). Sending heads only to holders of the whole root was rejected, because evidence may reach
them only through another follower. Costs: a head crosses only links between subscribers, not forwarders, and a rebuild drops it.

**Test.** `stale_heads_of_a_long_root_do_not_replicate_and_end_at_a_relay` and `fork_whose_shorter_branch_only_a_follower_holds_is_flagged` in
`crates/shardfeed-node/tests/node/identity/root_forks.rs`; `tests/reproductions/fixed/upgrade_keeps_displaced_root_head.py`.
`tests/reproductions/fixed/stale_followers_inflate_root_download.py` runs the original case on real processes.
