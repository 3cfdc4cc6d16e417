# An entry id as cursor never advances after a restore

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** a bot's node is restored from a backup. After the restore, a member writes 20 group messages. On each poll the bot
processes at most 5 entries of the response and continues with order=arrival&after=ID of the last processed entry. --control only
restarts the node. Result: every poll returns the same page, so the bot repeats messages 0 to 4 and never reaches the others. 3 of
3 runs. A regression: fc745e9 and 4d696d3 pass.

**Cause:** The id of a reordered entry rewound on every request, unless it had been the first or last of a page.

**Fix:** The id is refused with a `resume` value; see [arrival-cursors.md](../arrival-cursors.md).

**Test:** `client_advances_through_messages_that_follow_a_restore` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
