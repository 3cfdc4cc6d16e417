# A reply below 64 posts missed its thread

**Status:** fixed.

**Found by:** a model that read the code at 0fe6f77.

**Symptom:** The author of the first post never got a stranger's reply that had more than 64 posts above it.

**Cause:** The list of ancestors ended after 64, and its last one was taken for the first post. The hint had the wrong recipient and thread tag.

**Fix:** Up to 1,000 posts above a reply are followed, which is as deep as the first post's thread lists. A call still returns 64. A reply or request at that depth costs one lookup per post.

**Test:** `reply_below_more_than_64_posts_reaches_the_thread` in `crates/shardfeed-node/tests/node/social/threads.rs`.
