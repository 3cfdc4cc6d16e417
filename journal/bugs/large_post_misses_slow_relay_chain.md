# A large post misses the delivery time on a slow chain of relays

**Status:** open. No fix was built.

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A post of 120 kB takes 79 s through four relays and five links of 64 kbit/s.

**Cause.** A relay serves a batch only after it has verified and committed all of it, so the times of the hops add up.

**Fix.** The [fragments of group messages](large_message_misses_slow_path.md) do not apply, because relays exchange posts in sessions. A relay would have to advertise and serve bytes that it has not verified.

**Test.** `tests/reproductions/open/large_post_misses_slow_relay_chain.py`
