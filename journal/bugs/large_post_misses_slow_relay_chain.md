# A large post missed the delivery time on a slow chain of relays

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A post of 120 kB takes 79 s through four relays and five links of 64 kbit/s.

**Cause.** A relay serves a batch only after it has verified and committed all of it, so the times of the hops add up.

**Fix.** Relays on slow links [pass the fragments on](../../docs/protocol/session.md#prefetching-between-relays) while they arrive, and the receiver names them as the prefix
of its pull. The post takes 40 s (one run). The first and the last link still carry it in turn, because devices get no unverified bytes.
Costs: up to 4 MiB of a relay's memory, and idle capacity between relays for bytes that may prove invalid or be encoded differently.

**Test.** `large_posts_cross_four_relays_on_slow_links` and `a_ring_of_relays_stores_and_circulates_nothing_of_an_interrupted_post` in
`crates/shardfeed-node/tests/node/groups/slow_links.rs`; `tests/reproductions/fixed/large_post_misses_slow_relay_chain.py`.
