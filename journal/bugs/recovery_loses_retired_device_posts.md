# A recovery lost a retired device's posts

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a recovery next to an outdated follower and the revocation of the lost phone, the posts of a laptop that the phone had linked and
retired were hidden. Keep, confirm and revoke returned 404.

**Cause.** `adopt_void_devices` adopted only void certificates with a live status.

**Fix.** It adopts every void certificate as suspended. The removal is as void as the link, and taking a retirement over would show a thief's posts.

**Test.** `device_whose_link_and_removal_are_void_is_suspended` in `crates/shardfeed-node/tests/node/identity/unproven_cutoffs.rs`.
