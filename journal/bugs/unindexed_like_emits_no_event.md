# A like was listed without a notifications event

**Status:** fixed.

**Found by:** a model that read the code at 0fe6f77.

**Symptom:** A client that only waits for events got none for a like that arrived before its post, and none for 10 minutes for one among over 512 unindexed entries.

**Cause:** Notifications are created by indexing, which a scan of new entries starts. That scan skipped a long backlog, and matched a post only with indexed reactions.

**Fix:** It covers a long backlog in slices, and remembers the targets of the reactions that it has seen. On a node without a reader, that costs one parse of each public entry.

**Test:** `like_that_arrives_before_its_post_emits_an_event_without_a_read` and `like_in_a_long_backlog_emits_an_event_without_a_read` in `crates/shardfeed-node/tests/node/social/notifications.rs`.
