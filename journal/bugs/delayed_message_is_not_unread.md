# A message that became visible after `mark-read` counted as read

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A hidden author's message was not unread when an admin showed it again.

**Cause.** `mark_read` saved the store's position, which also covered stored entries that were not visible.

**Fix.** See [arrival_cursor_skips_delayed_message](arrival_cursor_skips_delayed_message.md). Read marks do not advance over a blocked user's messages either.

**Test.** `message_arrives_and_is_unread_when_it_first_becomes_visible` in `crates/shardfeed-node/tests/node/groups/cursors.rs`.
