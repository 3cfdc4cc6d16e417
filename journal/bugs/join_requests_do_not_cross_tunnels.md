# Posts did not cross a tunnel to a refusing relay

**Status:** fixed.

**Found by:** reading the fix of [refusing_middle_relay_blocks_path](refusing_middle_relay_blocks_path.md).

**Symptom:** only two phones connect an author's relay to a follower's relay, which has `admitted_only` set. At 5727263, the post was
missing after 70 s in 4 of 6 networks of real processes.

**Cause:** If the refusing relay is the root, it must ask the other to join the channel. It sent `JoinRequest` only on links to relays.

**Fix:** A link that has carried a tunnel counts as one to a relay, and phones pass their parent's requests down such links. Any node
can open a tunnel, so those requests name the pseudonym. The lower relay serves it if it knows the user, and the refusing relay merges
it with the real channel. The first post can wait for two searches for pseudonyms, of up to 15 s each. The merged port sustains the
request until the tunnel or its link closes, even if the follower has left.

**Test:** `groups::paths::posts_cross_a_tunnel_to_a_refusing_relay`
