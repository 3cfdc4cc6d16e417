# A restored mirror makes members show a message that follows its author's exclusion

**Status.** Open; no fix was attempted, and no test runs the script below.

**Found by** simulation seed 41002373 at cd641b12, in the check `removal`. The script below was reduced by hand. It fails in the same way
with the simulation of 0.4.0, and passes if the restore is omitted or replaced by a restart.

**Steps.**

1. A group's mirror is backed up.
2. An admin excludes a member. Every other member and the mirror store the exclusion.
3. The excluded device, which has not received the exclusion, writes a message.
4. The mirror is restored from the backup, which lacks the exclusion.
5. The excluded device reaches the mirror before a member does.

**Symptom.** Every member shows the message, although all knew of the exclusion before it was written. It should await an admin's
[decision](../../docs/protocol/handover.md#late-messages). The exclusion itself holds, and the `secrecy` check reports nothing.

**Cause.** Traced in the debug log: the restored mirror stores the message before it receives the exclusion again. In the script, the message arrives
on the data channel at 40.07 s, and the mirror treats its author as removed at 40.39 s. In the seed, it arrives in a handover, whose sender the mirror
authorizes as an active member, although that sender had been refused by the mirror less than 1 s earlier.

Inferred from the code, because the log does not name operations: when the exclusion arrives, `accept_late_entries` in
`crates/shardfeed-node/src/app/chat/late.rs` counts the committed message as accepted before the cut-off. `may_witness` does not exclude mirrors, so the mirror appends a
`Witness`, and every member shows the witnessed prefix. This is the product's behaviour: the simulation
[deliberately](../checking.md) does not accept a restored mirror as an excuse, because a mirror shows nothing.

**Proposed fix.** A mirror that detects its restore records its log heads at that start. It witnesses no entry beyond them until it has synced the membership logs
with a member other than that entry's author, and never one that it stored before that sync. Such entries stay stored, so that an admin can keep them. Its receipts for them must be checked too, since
they would no longer imply that members show the message. This does not cover a rollback that the mirror cannot detect.
The alternative, that no mirror witnesses an excluded author's messages, covers both, but makes an honest message that only the mirror held at the exclusion await a decision.

```ron
(
    seed: 1,
    steps: [
        AddRelay(node: 0, store_delay_ms: 0),
        AddUser(node: 1),
        AddUser(node: 4),
        Connect(node: 1, listener: 0, delay_ms: 21, bytes_per_second: 125000),
        Connect(node: 4, listener: 0, delay_ms: 16, bytes_per_second: 1250000),
        Converge,
        Call(1, CreateGroup(group: 0, members_can_invite: false)),
        Call(1, Invite(group: 0, user: 0)),
        Call(0, Join(group: 0)),
        Converge,
        Call(1, Invite(group: 0, user: 4)),
        Call(4, Join(group: 0)),
        Wait(5000),
        Fault(kind: Restore, node: 0, duration_ms: 2900),
        Partition(side: [4], is_one_way: false, duration_ms: 3000),
        Call(1, Exclude(group: 0, user: 4)),
        Wait(2000),
        Call(4, Publish(feed: Group(0), count: 1, length: 23)),
        Wait(900),
        Partition(side: [1], is_one_way: false, duration_ms: 15000),
        Wait(30000),
    ],
)
```
