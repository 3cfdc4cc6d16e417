# A departed member ends every removal check of a revoked device

**Status:** open. **Found by** simulation seed 41001322 at cd641b12 (`review`, P4). It is a bug of the product.

**Symptom.** A revoked device's unsent message is neither shown nor listed as late. The device keeps its copy.
The script below still fails when the faults end at 19 s and 1,000 s pass before the check.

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

**Test.** None in the suite. `RUST_LOG=debug shardfeed-lab simulate --scripts FILE` replays this minimized script:

```ron
(
    seed: 41001322,
    steps: [
        AddRelay(node: 0, store_delay_ms: 80),
        AddUser(node: 1),
        AddUser(node: 2),
        LinkDevice(node: 3, primary: 2),
        LinkDevice(node: 4, primary: 2),
        Connect(node: 1, listener: 0, delay_ms: 55, bytes_per_second: 1250000),
        Connect(node: 3, listener: 1, delay_ms: 65, bytes_per_second: 32000),
        Connect(node: 2, listener: 3, delay_ms: 71, bytes_per_second: 32000),
        Call(2, CreateGroup(group: 1, members_can_invite: true)),
        Call(2, Invite(group: 1, user: 0)),
        Call(2, Invite(group: 1, user: 1)),
        Call(1, Join(group: 1)),
        Converge,
        Fault(kind: FullDisk, node: 1, duration_ms: 1819),
        Call(2, Revoke(target: 4, wipe_count: 0)),
        Partition(side: [0, 1, 2], is_one_way: true, duration_ms: 44956),
        Fault(kind: Fork, node: 0, duration_ms: 3000),
        Call(3, Publish(feed: Group(1), count: 1, length: 114)),
        LinkDevice(node: 6, primary: 2),
        Connect(node: 6, listener: 0, delay_ms: 28, bytes_per_second: 1250000),
        Recover(node: 7, user: 2),
        Connect(node: 7, listener: 6, delay_ms: 21, bytes_per_second: 1250000),
        Wait(14059),
        Call(7, Retire(target: 2, wipe_count: 0)),
        Call(2, Revoke(target: 3, wipe_count: 0)),
        Call(1, Leave(group: 1)),
    ],
)
```
