# Two linked phones that do not forward miss messages

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** an author and two readers each link to a phone without limits. Both readers run with --max-forward-mib-per-hour 0 and
also link to each other, as on a LAN. The author writes a group message to each. There are NETWORK_COUNT networks, because the
tree depends on random ids. --control leaves out the readers' mutual link. Result: 4 messages in 16 networks are missing after 75
s, in each of 2 runs, and all links report synced. fc745e9 fails too.

**Cause:** Tree::get_avoidance_cost in crates/shardfeed-sync/src/router/topology/tree.rs charges a fallback edge by
the child's rank. If one reader is the root, the other attaches to it directly whenever its rank is below the forwarder's. The
forwarder cannot share that edge, so the non-forwarding root lies between them.

**Fix:** A node that does not forward pays more for a fallback edge than any node that does, so it shares a forwarding
neighbour's edge. A tree still has one path between two nodes: if two nodes that do not forward both link to two forwarders that
have no other path between them, one of the four links is unused.

**Test:** `groups::paths::two_linked_nodes_that_do_not_forward_use_a_common_neighbour`
