# A cursor never yielded a message that was hidden between two polls

**Status:** fixed.

**Found by:** an independent check of the core at 7a91121, by a model that wrote none of the code.

**Symptom:** A message arrived, was hidden before the client's next poll, and was shown again later. The client never got it. Hiding or blocking its author had the same effect.

**Cause:** An entry that had been visible at any commit counted as read by every client, and got no new position.

**Fix:** Each page in the order of arrival records the hidden entries that its cursor passes, and those are delayed when they are shown again. That reads
the page's range twice. A cursor does not name its client, so a second client that had read the message gets it again. On a full disk nothing is recorded.

**Test:** `message_that_is_hidden_between_two_polls_arrives_once_when_it_is_shown` in `crates/shardfeed-node/tests/node/groups/cursors.rs`.
