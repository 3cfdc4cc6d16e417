# Changing a follow cleared a root fork

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a follower narrowed its purposes, `/v1/forks` omitted the root's fork for good.

**Cause.** `remove_unselected` deleted the root row that carries the flag, and kept the marker that would have fetched the proof again.

**Fix.** It keeps that row.

**Test.** `root_fork_stays_flagged_after_a_change_of_the_followed_purposes` in `crates/shardfeed-node/tests/node/identity/root_forks.rs`.
