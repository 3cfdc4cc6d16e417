# Another group's attachment blocked a handover

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A message named a file that was uploaded for another group. The handover of its author never completed. This was a regression since
fc745e9.

**Cause.** The sender offers a durable copy that does not verify, because a read error may be temporary. This one never verifies in the group.

**Fix.** The sender omits the files of its other chats. They stay with those chats.

**Test.** `attachment_of_another_group_does_not_block_a_handover` in `crates/shardfeed-node/tests/node/groups/handover/attachments.rs`.
