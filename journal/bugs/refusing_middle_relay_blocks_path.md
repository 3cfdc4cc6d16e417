# A refusing relay between two others blocked posts

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** Posts did not cross a relay that had evicted their author or did not admit it.

**Cause.** It asked other relays to join a channel only for its own devices.

**Fix.** A relay with links to two relays requests the complete channel of each topic that it refuses, and passes its parent's requests on. Only a parent's request counts. That costs one channel per refused user on it and on its neighbours in the tree. Requests do not cross a tunnel, so a relay that only phones connect to a refusing one can still miss the topic.

**Test.** `groups::paths::posts_pass_refusing_relays_between_two_others`
