# A dishonest root blocks a path although an honest one exists

**Status:** fixed for two branches. With three or four, convergence can take over 60 s.

**Found by:** an independent check of the documented shortfalls at fc745e9, by a model that wrote none of the code.

**Symptom:** In a ring of six phones, the root answers probes and ignores reports and updates. Its two neighbours do not converge in 60 s, in 5 of 5 seeds.

**Cause:** Each channel follows one tree, and nothing verifies a root's id, depth or cost. A subscriber cannot tell such a root from a network without another subscriber.
[Islands](../islands.md) protect only relays that pin each other and their phones.

**Fix:** [Path probes](../../docs/protocol/forwarding.md#probes). Two neighbours know that they can reach each other, so they can test the tree without the root's help.
They need not find out who drops the traffic: one whole branch moves behind the other, which leaves the node at which they met with one branch less.

The meshes below have 12 phones and 18 links, and 300 seeds each.

| Attempt | Outcome |
|---|---|
| Each edge to an unpinned root is a fallback edge, so that the root becomes a leaf | The ring converged, until the root claimed a depth of 1. |
| The moving branch adds a cost to its parents | The ring converged. In 20 meshes two branches had both added it, or the route that they needed was not feasible. |
| Also, the target branch removes its costs, and the moving one leaves the root for 10 s | 16 meshes never converged. In those that were traced, the root ignored sequence requests, and a node had used the root again within those 10 s. |
| **A node leaves the root while the better route is not feasible** | All converged, and 25 took 61 to 101 s. |

**Left:** One probe joins two branches, and the next follows 25 to 35 s later. A node that forwards probes only, inside the target branch, attracts the moving one.
A neighbour that fails a path probe on purpose attracts a branch too, as it can with a false cost. A probe's channel is new, urgent and short-lived, so a forwarder may recognise it and forward only that.

**Tests:** `router::tests::dishonest_root`. `several_branches_of_a_dishonest_root_take_over_60_s` is expected to fail.
