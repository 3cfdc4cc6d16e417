# A departed member ends every removal check of a revoked device

**Status:** fixed. **Found by** simulation seed 41001322 at cd641b12 (`review`, P4). It is a bug of the product.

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

**Fix.** While a device has messages or revocations for the members, a session with a peer that is no member does not end its check, up to 16 times. Each delay is shortened by up to 5 s at random.

The jitter exposed a second case in `last_members_devices_serve_an_invitee_without_having_been_online_together`: a member ended the check without starting the handover, as it does
during its first sync. That session is inconclusive too.

**Test.** The lab's script of this name.
