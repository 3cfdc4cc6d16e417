# Following a user paused the fetch of their posts

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Pressing Follow while a profile's posts arrived stopped them for 15 s. Meanwhile the list had a gap below the
excerpt.

**Cause:** The follow replaced the topic's channel. The claim of the old channel was never released, and filled the claim window
until its timeout.

**Fix:** Unsubscribing ends the claim of the channel. The gap has no marker besides the "Preview" hint of each entry in the
excerpt.

**Test:** `following_a_user_does_not_pause_the_fetch_of_their_posts` in `crates/shardfeed-node/tests/node/groups/new_device.rs`.
