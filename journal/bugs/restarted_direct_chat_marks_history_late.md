# A restarted direct chat marked its history as late

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** The partner had joined without a relay. After a recovery, a revocation and a message, the lost phone's messages were late for both users.

**Cause.** A regression from the fix of `recovery_blocks_direct_chat`. The first message in a restarted group cut the revoked device's logs at zero.

**Fix.** In a direct chat the cut-offs wait for the first sync. Until then the chat is shown as waiting for its history.

**Test.** `message_in_a_restarted_direct_chat_makes_no_history_late` in `crates/shardfeed-node/tests/node/identity/lost_groups.rs`.
