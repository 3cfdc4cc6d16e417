# A blocked user stayed followed

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** After a follow on one device and a concurrent block on another, both listed the user as followed and blocked.

**Cause.** A block wrote no unfollow on a device without the follow, and nothing reconciled the two settings.

**Fix.** A block always writes an unfollow. A follow has no effect while its user is blocked, and the unblock removes it.

**Test.** `block_ends_a_concurrent_follow` in `crates/shardfeed-node/tests/node/identity/setting_order.rs`.
