# A phone that does not forward blocked another path

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** With a forwarding limit of 0 on one of two phones between an author and a reader, nothing arrived in a third of the networks.

**Cause.** The phone could be the root of the spanning tree, and a root answers probes.

**Fix.** A node tells its neighbours when it stops forwarding. Edges to it get a cost that differs between nodes, so nodes that can reach each other use at most one of them. Withdrawing its routes was rejected: it would cut the node's own subscriptions off from all but one side, and a relay's store from phones beyond its neighbours.

**Test.** `groups::paths::a_node_that_does_not_forward_does_not_separate_its_neighbours`
