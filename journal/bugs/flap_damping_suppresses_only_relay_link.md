# Flap damping suppresses a phone's only relay link

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** a phone's only path to its relay is a fast link that is reset every 8 s. The phone also has a LAN link to a
neighbour, which has no other link. Before each connection, the phone and a friend on the relay write a message to a group without
a mirror. --control leaves out the neighbour. Result: 3 of 8 connections carry neither message, and all links report synced. 2 of
2 runs. fc745e9 passes.

**Cause:** Topology::add_link in crates/shardfeed-sync/src/router/topology/mod.rs passes Tree::has_normal_edge as
has_other_path, so any other link makes FlapDamper::add_link suppress the only route in every second period of 20 s.

**Fix:** Suppression existed because each connection of the only link to a lower root moved the whole tree. A node now keeps
offering the route of a flapping parent link while that is closed, at the cost of a fallback edge, and acts as the root meanwhile. The
tree stays as it is, and every connection is used. The held route yields to any live one after 3 s, and its holder answers sequence requests. A phone that forwards a relay's tunnel cannot do so, because the tunnel needs a
relay above it. It still skips every second period of 20 s, for links that last under 10 s. A first version did so even after the tunnel's link
had closed, which `random_topologies_converge_after_churn_and_release_all_state` showed.

**Test:** `groups::paths::each_connection_of_the_only_path_carries_messages`. `a_flapping_link_to_a_third_relay_does_not_separate_two_others`
covers the exception.
