# The id of a deleted message failed as a cursor

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A bot that passed the id of its last message got 404 for ever once that was deleted.

**Cause.** The id was looked up among the visible entries.

**Fix.** The arrival list also finds hidden entries, and deleted ones through the partial index `erased_entries`. Building that index makes the migration read all entries once.

**Test.** `id_of_a_deleted_message_stays_a_cursor` in `crates/shardfeed-node/tests/node/groups/cursors.rs`.
