# The arrival cursor skipped late messages

**Found by** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom.** Messages that waited for a witness were listed, but no page of `order=arrival` had them.

**Cause.** The cursor counted the position at which an entry was stored. Any visible entry moved it past one that was still hidden.

**Fix.** See [arrival_cursor_skips_delayed_message](arrival_cursor_skips_delayed_message.md).

**Test.** `message_arrives_and_is_unread_when_it_first_becomes_visible` in `crates/shardfeed-node/tests/node/groups/cursors.rs`.
