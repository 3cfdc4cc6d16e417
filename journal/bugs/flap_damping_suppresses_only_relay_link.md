# Flap damping suppresses a phone's only relay link

**Status:** open.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** a phone's only path to its relay is a fast link that is reset every 8 s. The phone also has a LAN link to a
neighbour, which has no other link. Before each connection, the phone and a friend on the relay write a message to a group without
a mirror. --control leaves out the neighbour. Result: 3 of 8 connections carry neither message, and all links report synced. 2 of
2 runs. fc745e9 passes.

**Cause:** By reading: Topology::add_link in crates/shardfeed-sync/src/router/topology/mod.rs passes Tree::has_normal_edge as
has_other_path, so any other link makes FlapDamper::add_link suppress the only route in every second period of 20 s.

**Fix:** None was tried.

**Test:** `tests/reproductions/open/flap_damping_suppresses_only_relay_link.py`, which is expected to fail.
