# The arrival cursor skipped messages whose key came later

**Found by** an independent check of clients' request histories at fc745e9, by a model that wrote none of the code.

**Symptom.** A newcomer listed the admin's messages, but a bot that followed `order=arrival` never got them.

**Cause.** The cursor counted the position at which an entry was stored. Any visible entry moved it past one that was still hidden.

**Fix.** An entry that a visible limit, a block or an admin hid at its commit gets a new position in `delayed_entries` when it first becomes visible. The arrival list, page snapshots and unread counts use that position; sync and receipts do not. An entry that was visible before keeps its position, so it does not repeat.

**Test.** `message_arrives_and_is_unread_when_it_first_becomes_visible` in `crates/shardfeed-node/tests/node/groups/cursors.rs`, and `tests/reproductions/fixed/arrival_cursor_skips_delayed_message.py`.
