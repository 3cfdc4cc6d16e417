# A returning partner got half of a direct chat

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** It lacked the history and the new messages of one of the two groups.

**Cause.** Only the listed group invited it again.

**Fix.** Every group of the conversation does. A write to a group that the partner left also invites it, if it is in another one.

**Test.** `partner_that_returns_gets_both_twins` and `message_to_an_earlier_group_reaches_a_partner_that_started_another` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`.
