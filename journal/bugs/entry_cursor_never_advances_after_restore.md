# An entry id as cursor never advances after a restore

**Status:** open.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** a bot's node is restored from a backup. After the restore, a member writes 20 group messages. On each poll the bot
processes at most 5 entries of the response and continues with order=arrival&after=ID of the last processed entry. --control only
restarts the node. Result: every poll returns the same page, so the bot repeats messages 0 to 4 and never reaches the others. 3 of
3 runs. A regression: fc745e9 and 4d696d3 pass.

**Cause:** By reading: find_reset_position in crates/shardfeed-node/src/app/feed/arrival_resets.rs rewinds the id of each entry
written up to 10 minutes after the restore, on every request and without expiry, unless it was the first or last of a page.

**Fix:** None was tried. The fix of `entry_cursor_skips_after_rebuild` causes this, and stays because that bug skipped messages
silently.

**Test:** `tests/reproductions/open/entry_cursor_never_advances_after_restore.py`, which is expected to fail.
