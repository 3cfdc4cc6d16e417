# An invitation during a block was lost

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** It was not listed after the block, and later messages never arrived.

**Cause.** The envelope was opened once, and dropped.

**Fix.** Unblocking opens that user's envelopes again. It skips known admissions, whose old envelope would reopen an exclusion.

**Test.** `invitation_during_a_block_arrives_after_it` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
