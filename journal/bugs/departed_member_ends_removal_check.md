# A departed member ends every removal check of a revoked device

**Status:** open. **Found by** simulation seed 41001322 at cd641b12 (`review`, P4). It is a bug of the product.

**Symptom.** A revoked device's unsent message is neither shown nor listed as late. The device keeps its copy.
The minimized script still fails when the faults end at 19 s and 1,000 s pass before the check.

**Steps.**

1. A group has two users and a mirror. Node 3, a device of the first user, posts while it is partitioned. Its only neighbours are its primary (node 2) and the second user (node 1).
2. The first user recovers on node 7, which retires node 2. Concurrently node 2 revokes node 3, and the second user leaves.
3. The partition ends.

**Cause, traced in the debug log.**

- At 20.7 s node 3 hands the message to node 2, which does not yet know of its own retirement. The receipt is `WithoutLateEntries`.
- Node 2 then hands over to the mirror and gets `Complete`, but the mirror's copy of that log stays at sequence 0. A [handover](../../docs/protocol/handover.md#what-a-receipt-means) offers only logs of which the sender had accepted an entry.
- Node 3 repeats its offer at each removal check: at 51, 112, 232, 473 and 954 s. Each time its only session is with node 1, which has left and takes no handover. Node 3 never has a session with the mirror or node 7.

**Cause, inferred from `app/control/removal_checks.rs`.** `finish_removal_check` clears `is_checking_removal` after any refusal, also one from a peer that the roster shows as removed.
`schedule_removal_check` has no jitter, so two nodes that were removed in the same second open the control channel together at every check, and the neighbour answers first.

**Fix to try.** Treat a refusal from a peer that is off the roster as inconclusive (`count_inconclusive_authorization_result`) while the device has undelivered or undecided entries.
Add jitter to the delay, so that former members do not stay synchronized. Separately, a retired device could offer the late entries that it stores. None was built.

**Test.** `revoked_device_delivers_its_message_although_a_departed_member_answers_first` in `crates/shardfeed-lab/tests/lab/simulation.rs` is expected to fail.
