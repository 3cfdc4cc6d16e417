# A large write during concurrent removals misses the delivery time

**Status:** open. The script fails with 6 of 100 seeds.

**Found by** the simulation.

**Symptom.** 300 kB do not cross four links of 32 kB/s within 60 s while two removals change the group's key.

**Cause.** The last key arrives about 16 s after healing, and each key restarts the transfers. Repeated updates, deltas and circuits then carry the same entries. In two traced runs, the author's link carried 0.8 and 1.0 MB.

**Fix.** Two changes were kept: `DeltaCancel` stops a failed delta, and a LAN link with a long queue sends smaller records. They lowered the failures from 35 to 16 of 100 seeds; an earlier build had failed 10, and that rise was not traced.

None of these lowered the mean of about 53 s in 14 to 40 seeds: urgent circuits for all services; no repairs or deltas while a backlog passes; no backlog for a port with open circuits; refusing large deltas; not publishing writes again on a new channel; shorter pauses between rounds; shorter waits for claims; a larger share for the leading circuit; pulls in both directions at once.
[Earlier attempts](../delivery-failures.md#key-changes-during-a-transfer) failed too. Keeping a circuit across a change of key was not tried.

Two later changes lowered the failures to 6 of 100, and the mean from about 50 s to 41 s. Byte counts per link showed that the author's
updates ended at a relay on a channel that nobody else had joined, so that only circuits carried the write after the last key. The author
now publishes the writes that were confirmed in the last 30 s again on a new epoch's channel, and a small channel postpones repairs while
a backlog passes. Alone, the first gave 42.9 s in 18 seeds. The costs: a write that is followed by a change of key within 30 s is sent
twice even if it had arrived, and a repair can start up to 20 s later.

On top of those, none of these helped in 40 seeds: no claims at all; no claims for offers above 32 KiB; claim replies of at most 32 KiB;
refusing deltas above 32 KiB during a pull; a leader weight of 15; two delta failures instead of six; an idle timeout of 3 s. Without
them, deferring a delta until the source's pull ends gave 54 s. Keeping private topics out of tunnels left the mean as it was, with 3 failures in 100.

In the remaining failures, members join the last epoch's channel after the author has published there, or the updates end at a
neighbour that shares the group in a session. Circuits, claim replies and the mirrors' tunnel then carry the same entries.

**Test.** `large_write_during_concurrent_removals.ron` runs one seed. `groups::slow_links::a_delta_crosses_a_slow_link_once` and `a_post_passes_a_backlog_on_a_slow_link` cover the two changes.

`large_write_during_concurrent_removals_mostly_arrives_within_45_s` covers the later ones: it needs 12 of 24 seeds, and 5727263 has 5.
`large_write_during_concurrent_removals_passes_with_every_seed` is expected to fail.
