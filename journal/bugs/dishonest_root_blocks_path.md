# A dishonest root blocks a path although an honest one exists

**Status:** open. One attempt failed.

**Found by:** an independent check of the documented shortfalls at fc745e9, by a model that wrote none of the code.

**Symptom:** In a ring of six phones, the root answers probes and ignores reports and updates. Its two neighbours do not converge in 60 s, in 5 of 5 seeds.

**Cause:** Each channel follows one tree, and nothing verifies a root's id, depth or cost. A subscriber cannot tell such a root from a network without another subscriber.
[Islands](../islands.md) protect only relays that pin each other and their phones.

**Fix:** None was kept. The attempt made each edge to an unpinned root a fallback edge, so that nodes which can reach each other use only one, and the root is a leaf.
All five seeds then passed, and so did the router's other tests. All five failed again when the root claimed a depth of 1, which no node can check. The change also
ends all probes below such a root, and makes relays prefer a path through phones to an honest root that they do not pin.

Not tried: a test channel between the two ends of each link outside the tree, which would detect the fault. It costs idle traffic on every LAN, and does not
tell which node on the cycle to avoid.

**Test:** `router::tests::dishonest_root::dishonest_root_blocks_path`, expected to fail.
