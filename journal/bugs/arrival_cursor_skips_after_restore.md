# The arrival cursor skipped messages after a restore

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A bot's saved `resume` yielded empty pages although the restored node listed new messages.

**Cause.** A restored store assigns the positions after its backup again, and the cursor held only a position.

**Fix.** The store records the position of each start, and the cursor names its start. It is limited to the position at which that start ended in this store, which also covers a rollback that keeps the incarnation. A cursor of release 0.3.0 is limited to the position of the migration. Restarting at 0 for every new incarnation was rejected, because moving a data directory would repeat all messages.

**Test.** `cursor_returns_to_the_state_to_which_the_store_was_rolled_back` in `crates/shardfeed-node/tests/node/groups/cursors.rs`, and `tests/reproductions/fixed/arrival_cursor_skips_after_restore.py`.
