# A refusing relay between two others blocked posts

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** Posts did not cross a relay that had evicted their author or did not admit it.

**Cause.** It asked other relays to join a channel only for its own devices.

**Fix.** A relay with links to two relays requests the complete channel of each topic that it refuses, and passes its parent's requests on. Only a parent's request counts. That costs one channel per refused user on it and on its neighbours in the tree. Requests [also cross tunnels](join_requests_do_not_cross_tunnels.md).

**Test.** `groups::paths::posts_pass_refusing_relays_between_two_others`
