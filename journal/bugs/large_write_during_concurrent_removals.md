# A large write during concurrent removals misses the delivery time

**Status:** open. The script fails with about one seed in six.

**Found by** the simulation.

**Symptom.** 300 kB do not cross four links of 32 kB/s within 60 s while two removals change the group's key.

**Cause.** The last key arrives about 16 s after healing, and each key restarts the transfers. Repeated updates, deltas and circuits then carry the same entries. In two traced runs, the author's link carried 0.8 and 1.0 MB.

**Fix.** Two changes were kept: `DeltaCancel` stops a failed delta, and a LAN link with a long queue sends smaller records. They lowered the failures from 35 to 16 of 100 seeds; an earlier build had failed 10, and that rise was not traced.

None of these lowered the mean of about 53 s in 14 to 40 seeds: urgent circuits for all services; no repairs or deltas while a backlog passes; no backlog for a port with open circuits; refusing large deltas; not publishing writes again on a new channel; shorter pauses between rounds; shorter waits for claims; a larger share for the leading circuit; pulls in both directions at once.
[Earlier attempts](../delivery-failures.md#key-changes-during-a-transfer) failed too. Keeping a circuit across a change of key was not tried.

**Test.** `large_write_during_concurrent_removals.ron` runs one seed. `groups::slow_links::a_delta_crosses_a_slow_link_once` and `a_post_passes_a_backlog_on_a_slow_link` cover the two changes.

`large_write_during_concurrent_removals_passes_with_every_seed` is expected to fail.
