# A follower that got a post from a third node gave no receipt

**Status:** fixed.

**Found by:** an independent check of delivery at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Without a relay, a follower returned and got a post from a neighbour that follows only the author's `posts`. The post stayed without `stored_elsewhere`
until the author's next one, although all three were connected.

**Cause:** Each selection is its own channel. An author asked for a receipt on the followers' channel only if it served that channel at the time of the write, and renewed
requests only on its own. The follower's digest was already equal, so no repair joined the two either. If the channel did exist, the next attempt could be 34 minutes away,
because only private channels announce a returning subscriber.

**Fix:** The author asks when it starts to serve that channel, includes it in each renewal, and repeats its attempts there at least every 32 s.
Cost: one refused circuit per 32 s while a post is unconfirmed, no relay has it and a remote follower has left. Without that limit, 8 of the test's 48 cases still failed.

**Test:** `remote_follower_confirms_a_post_that_it_got_from_a_third_node` in `crates/shardfeed-node/tests/node/receipts.rs`.
