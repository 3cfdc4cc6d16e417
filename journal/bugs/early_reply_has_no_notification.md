# A reply that arrived before its post had no notification

**Found by:** an independent check of devices at fc745e9, by a model that wrote none of the code.

**Symptom:** One of two devices never listed the reply.

**Cause:** A reply was checked once, when it was indexed.

**Fix:** Indexing a post of the user also checks the replies and likes that are already indexed. Cost: two lookups per own post.

**Test:** `reactions_that_arrive_before_their_post_are_listed`.
