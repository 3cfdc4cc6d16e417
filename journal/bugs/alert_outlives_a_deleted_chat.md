# An alert outlives a deleted chat

**Symptom.** After a member left and deleted a chat that had an unread alert, the node's timer and later calls failed with "the store is damaged: an entry has no log row". Seed 93003589 found it.

**Cause.** An alert refers to its message by log key and sequence. Once the removed log's last entry was deleted, the store took that key for a lost row. Another caller already had a check of its own for this.

**Fix.** A missing log is damage only if an entry of it exists. The other caller's check is deleted.

**Test.** `crates/shardfeed-lab/tests/lab/scripts/alert_outlives_a_deleted_chat.ron`.
