# A restored mirror makes members show a message that follows its author's exclusion

**Status.** Fixed.

**Found by** simulation seed 41002373 at cd641b12, in the check `removal`. The script was reduced by hand. It fails in the same way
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

**Fix.** A mirror remembers, in memory, the last 8 devices with which it completed a control session. When a removal arrives, it accepts its stored entries beyond the cut-off
only if one of those devices remains a member, because that one lacked the removal too. Otherwise they stay stored, with their files, and await a decision.

| Option, compared by argument | Effect |
|---|---|
| Record the heads at a detected restore | It misses a rolled-back disk image and a rebuild. |
| End the distrust at a sync with any other user | Two excluded users would vouch for each other. |
| Count a member's audit too | It needs a digest in each request, and members do not audit after a restart that lost nothing. |
| No mirror ever witnesses | Every honest message that only the mirror held would await a decision. |
| Control sessions since the start (chosen) | After a restart, such a message awaits a decision until the group's membership next changes. |

**Tests.** The lab's script of this name, and `mirror_that_lost_a_removal_leaves_later_messages_to_a_decision`, which has two excluded users or two revoked devices and an undetectable rollback.
