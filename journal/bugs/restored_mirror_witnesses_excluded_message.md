# A restored mirror makes members show a message that follows its author's exclusion

**Status.** Open; no fix was attempted. `restored_mirror_gives_no_effect_to_an_excluded_members_message` in `crates/shardfeed-lab/tests/lab/simulation.rs` runs its script and is expected to fail.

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

**Proposed fix.** A mirror that detects its restore records its log heads at that start. It witnesses no entry beyond them until it has synced the membership logs
with a member other than that entry's author, and never one that it stored before that sync. Such entries stay stored, so that an admin can keep them. Its receipts for them must be checked too, since
they would no longer imply that members show the message. This does not cover a rollback that the mirror cannot detect.
The alternative, that no mirror witnesses an excluded author's messages, covers both, but makes an honest message that only the mirror held at the exclusion await a decision.
