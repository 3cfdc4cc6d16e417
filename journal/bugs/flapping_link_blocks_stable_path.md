# A flapping link blocked a stable path

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** While a phone's relay link closed every 1.5 s, nothing crossed its stable path through a neighbour.

**Cause.** Each connection became the parent at once, and each loss postponed the neighbour by 8 s.

**Fix.** After two short links to a peer, the next is only a fallback edge for 10 s. That does not help if it alone leads to a relay, because each connection then changes the root. It is therefore ignored in every second period of 20 s, unless the node has no other link. A LAN behind such a link gets forwarded data in half of the connections.

**Test.** `groups::paths::a_flapping_link_does_not_block_a_stable_path`
