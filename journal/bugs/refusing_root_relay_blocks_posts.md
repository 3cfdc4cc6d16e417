# Posts do not reach a relay that shares a phone with a refusing one

**Status:** fixed.

**Found by:** an independent check of the routing fixes at d3eb3b1, by a model that wrote none of the code.

**Symptom:** a phone had added a storing relay and an `admitted_only` one. The posts of its neighbour reached no follower on the storing relay in 7 of 12
networks, also if a link flapped (`flapping_refusing_relay_blocks_posts`).

**Cause:** if the refusing relay was the root, the storing one answered its join request under the pseudonym. The phone had the author's channel under the real
name, and the root saw both names on one link, where it cannot join them.

**Fix:** a phone merges a pseudonym's ports into the channel of the real name if it has that. Declaring the real name instead would tell the phones on the
path whom the root's devices follow. If a child then declares both names and withdraws one, its port continues under the other. Cost: 66 bytes per public channel on a phone.
Both of the finder's scripts pass, with 34 networks.

**Test:** `groups::paths::posts_reach_a_relay_that_shares_a_phone_with_a_refusing_one`. `port_continues_until_both_names_are_withdrawn` in `crates/shardfeed-sync/src/router/tests/pseudonyms.rs` covers the withdrawal of one of two names.
