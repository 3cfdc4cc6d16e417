# An old id of a direct chat missed events

**Status:** fixed.

**Found by:** a review of the event fixes, by a model that worked on the fixes.

**Symptom:** A query for the id of a deleted direct chat lists the messages of its successor, but no event named that id.

**Cause:** Only one source of `entries` events named the merged ids, and only the listed ones.

**Fix:** Every `entries` and `group` event of a direct chat is repeated for each other id of that conversation.

**Test:** `every_id_of_a_direct_chat_gets_its_events` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`.
