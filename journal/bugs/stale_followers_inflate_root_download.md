# Stale followers inflate a new follower's download

**Status:** open.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After 60 followers had caught up from another follower, each from a different head more than 32 entries old, a new follower also fetched
those 60 entries.

**Cause.** Each head that its holder could not check is a marker that all subscribers replicate.

**Fix.** Two designs were worked out and not built. Sending markers only to holders of the whole root loses a fork whose evidence reaches them only
through another follower, which `fork_whose_shorter_branch_only_a_follower_holds_is_flagged` requires. One marker per 32 entries, with their hashes,
shrinks this case but about triples the cost of scattered heads (calculated). What is left is a session message that carries undecided heads outside
the fingerprint, and an ancestry proof that retires them.

**Test.** `tests/reproductions/open/stale_followers_inflate_root_download.py` is an expected failure.
